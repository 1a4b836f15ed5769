// Package staging is the state machine of jobs. A job is a change of one shard that is too large for one log entry.
//
// Its sender begins it, stages its parts in order, and commits it (command.JobCommand). No reader sees a staged part. The
// commit locks the shard, and the sender has no further role: whoever leads the shard appends steps (package jobdriver).
// Each step validates one part, and after the last of those each installs one. A job of one part ends within its commit.
// A Policy may omit the validation in a shard that has not changed since the begin.
//
//	PhaseStaging ─commit→ PhaseValidating ─→ PhaseInstalling ─→ PhaseInstalled
//	                             └─────────→ PhaseRejected
//
// Guarantees:
//   - The Table and the parts of a shard are a function of its log. Images and checksums include them.
//   - A job equals one entry at its commit. Every step writes with the epoch of that entry, and until the last step no other
//     command changes a key, and no query reads one with the job's prefix. A read of a snapshot that has the commit fails until then.
//   - A log with the commit has all parts. So each successor of its leader, also after a promotion or a forced recovery,
//     ends the job with the same result. A log without the commit has none of the job's writes.
//   - A job that fails its validation has changed no key.
//   - Each Policy bounds the jobs of its kind. An uncommitted job is deleted by an abort, by too many later ones, or by its
//     leader once no command has named it for AbandonTimeout.
//
// A sender that changes several shards uses two-phase commit. It stages all of them, begins a command.JobDecision, prepares
// each job, and then commits the decision. A prepare is a commit that stops after the validation:
//
//	PhaseStaging ─prepare→ PhaseValidating ─→ PhasePrepared ─commit→ PhaseInstalling
//
// Further guarantees:
//   - No command changes or reads a key with the prefix of a prepared job. So once one shard shows the change, no other shows
//     the earlier keys. The keys outside the prefix stay available.
//   - A decision is committed or aborted by one entry. Its leader aborts it after DecisionTimeout without a command.
//   - The leader of a prepared job asks for that outcome, and appends the commit or the abort.
//
// Only a recovery that drops committed entries can leave a change in some shards. The Table remembers installed jobs, which
// tells whether a snapshot has only some.
//
// Every command returns the job's status (Job.GetResult), or command.StatusJobUnknown. A stage or a commit that does not
// match the staged parts returns command.StatusOutOfOrder. A commit returns command.StatusShardLocked while another job runs.
package staging
