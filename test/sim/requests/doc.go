// Package requests tests in simulation what clients observe: expiry, snapshots, both-sites requests, request IDs,
// recovery tokens, rejections and routing.
package requests
