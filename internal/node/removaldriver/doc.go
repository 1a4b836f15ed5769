// Package removaldriver appends the entries that the removals of package removal need from their shard's leader.
//
// Unlike the steps of package jobdriver, these depend on the leader's history, so a task plans them outside the event loop.
//
// Guarantees:
//   - A running removal gets steps until it ends, whichever leader has begun it.
//   - A task plans about one step's worth of work, and a node keeps at most maxPlannerCount planners between tasks.
//     A removal of one step never waits for the end of a longer one.
//   - Different shards are planned in parallel, and those with the most request IDs start first.
//   - A leader that cannot plan a step reports its replica as damaged, so that another one takes over.
//   - Stored writes, and the request IDs that a promotion has pinned, are released only once Host.IsReleased says so.
//   - A shard without a running removal costs nothing until then.
package removaldriver
