// Package security tests mutual TLS, roles and certificate rotation against real server processes.
package security
