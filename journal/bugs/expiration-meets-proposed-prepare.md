# The expiry of a hot counter missed every second pass

**Found by** `TestExpiryOvertakesStreamOfAdditions`, which failed in 4 of 8 seeds.

**Cause.** The queued expiration waited only for applied intents. A prepare that was already proposed locked the key again, and the expiration skipped it until the next pass.

**Fix.** It also waits for the last proposed prepare. All of 16 seeds pass.
