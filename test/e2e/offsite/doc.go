// Package offsite tests encrypted files, object storage and scheduled backups. Its tests of object storage need the program weed
// of SeaweedFS in PATH, which .ci/run installs.
package offsite
