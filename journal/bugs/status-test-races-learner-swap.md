# A status test failed if a learner swap preceded the loss of the site

**Found by** a full run of CI.

**How it showed.** `TestUnknownValuesAreShownAsUnknown` expected `unreplicated_write_count` 1, and got 65.

**Cause.** The test killed the secondary processes one after another. The leaders saw one node refuse connections while the other was still heard, and 32 shards appended the two entries of a learner swap. The count is an upper bound that includes every entry, so 65 was true.

**Fix.** The test cuts the link before the kill, so the site disappears at one instant. It still requires exactly 1.

**Elsewhere.** The product is unchanged. No other test was searched for this race.

**Test.** That test.

**Cost.** None.
