# In a switchover, the fence ignored a surviving site with rolled-back disks

**Found by** a model-labelled reading. A simulation confirmed it.

**How it showed.** The former primary site was lost in a switchover, and two of the three other disks were rolled back. `dr fence` asked for a majority of the lost site, so nothing could be promoted.

**Cause.** A site may be promoted with rolled-back nodes if all of its nodes answer. The choice of the site counted only intact ones, and read only their fences.

**Fix.** It reads the fences of both kinds, and chooses a site with such a quorum if the other site has none.

**Elsewhere.** `--confirm-no-promotion` is still needed unless intact disks rule a promotion out.

**Test.** `TestRolledBackSiteIsPromotedInSwitchover`.

**Cost.** None.
