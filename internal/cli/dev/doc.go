// Package dev implements the commands for local clusters and load: dev, demo, chaos and bench.
package dev
