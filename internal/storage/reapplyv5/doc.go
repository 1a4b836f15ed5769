// Package reapplyv5 gives the reapplications of version.V5 their original results: each command, job and intent whose header has
// command.Reapplication.IsVersion5. Its rules and its records must not change. Package reapply has the current rules, which continue
// from the same reapply.State, records and work list.
package reapplyv5
