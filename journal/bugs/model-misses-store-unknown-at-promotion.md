# The recovery model did not predict the purge of an unknown store

Found by seeds 700115, 700881, 700964, 701264 and 701931 of `TestRandomRecoveries`, in a model-run sweep.

## Symptom

`node purge` kept a store because "it was not its node's known store at the promotion", and the model expected its deletion.

## Cause

The model was wrong. In each seed a primary node got a new disk while the link was cut, and its site was then lost. The promoted site never heard of that store, so it cannot rule out a loss that its audit log lacks; see bug-purge-misses-loss-before-promotion.md. The refusal changes nothing, names its cause, and `--confirm-data-loss` overrides it.

## Fix

At the disaster, the model records the stores in the topologies of the surviving nodes, and compares the fenced disks with those of the nodes that take part in the promotion. A purge must keep every other store: deleting one fails the seed. The model reads neither the audit log nor the refusal's text.

## Test

The five seeds, each of which has exactly one such store.

## Cost

The product is unchanged. In these seeds the confirmation protects no write.
