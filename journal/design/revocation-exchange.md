# How revoked names reach every process

## Problem

The names were only a part of the settings. Those reach only admitted members, and a rollback of the controllers or a promotion can replace them with earlier ones.
Independent tests used a revoked certificate through a removed node, through an empty node, and after a rollback.

## Decision

The names are a set that only grows, so any process may take them from any other, without an order of versions.

| From | To | When |
|---|---|---|
| Any controller with a state | A node or controller that is unknown, removed, of another generation or group, or behind in the settings | On its report or heartbeat, at most twice a second |
| Every storage node | The controllers that it reports to | Every 2 s |
| The arbiter | The leader | In each reply |

The leader adds the names that its settings lack, with an audit event. A cluster without revocations sends nothing more.

A promotion can take back the removal of a node whose name the old primary site had revoked. That node may then hold the last copy of a shard, so no name of a member is
restored (I11). The old site still refuses it. A controller passes on only its committed names, and a node's answer only its stored ones, so the name cannot spread that way either.

## Rejected

| Option | Reason |
|---|---|
| The names in the refusal of an admission | It misses unknown nodes, empty controllers, and a site without a leader |
| A hash in each report, and the list after a difference | The lists differ for good while a member has a revoked name, so it needs a rate limit too |
| Raising the topology version for each change of the settings | It changes the result of a controller entry, so it would wait for a finalization. It also misses a rollback whose only witness returns late |
| Ignoring settings with a lower version on the node | A controller that is behind no longer leads, so no such directive is sent |

## What remains

Clients do not know the names, so they connect to a revoked node among their endpoints. A removed node that has reached no controller since its removal still forwards with its old list.
