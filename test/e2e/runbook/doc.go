// Package runbook executes the commands of docs/operating/runbook-*.md against real server processes under load.
package runbook
