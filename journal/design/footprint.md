# What a skipped entry affects

**Problem.** A salvage skips an entry with steps whose input is lost. It then evaluated later entries on a state that no replica ever had, because its key lists omitted unlocked keys, request IDs, reapplications and jobs. `dr import` had a third list, without steps.

| Option | Result |
|---|---|
| Treat the outputs as unknown values | An unknown condition has two outcomes, and the salvage would delete balances that it can keep |
| Apply the aborts of a skipped entry | It fixes one kind. An entry is atomic, and request IDs and jobs stay wrong |
| Skip every later entry | Correct, but one lost counter drops all writes since the checkpoint |
| **One footprint for every command and step** | Chosen. A kind that it does not list touches everything, and a test fails for each new field of `Command` |

Each entry that overlaps a skipped footprint is skipped, listed and added to it. Steps read state of the whole shard, so all later ones are skipped.
A reapplication is also skipped after a skipped job, reapplication or step of one, after a skipped step of a retained intent, and until the shard has had a client's command. A job has the footprint of its parts, and a rewind also reads the locks of its prefix.
A skipped job also skips the entries that its lock may have refused, and the retries that its rewinds may have changed.
Imports of request IDs and dry runs write no key, and still apply.

A skipped request gets a record with an unknown presence, which fails its retry. A prototype also marked its slot as lost. That deleted the true result of an earlier execution, and lengthened the listing.
If the protocol later commits a retained intent, that success takes precedence.

**Cost.** Longer listings. The retry of a skipped command with one tag fails with `partly_reverted`, where it used to execute again, also after a rejection. No format changes, and normal operation computes no footprint.
