// Package keys implements the commands that read and write keys, including snapshot, export and import.
package keys
