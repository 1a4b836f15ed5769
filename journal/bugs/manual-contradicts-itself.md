# Pages of the manual contradicted each other

**Found by** a model-run comparison of all promises, and an independent test of the operator's manual.

**How it showed.** Pages disagreed on whether a restore is atomic, which requests take a query, when a catch-up finishes, which commands are safe to repeat and when they time out, and which missing node prevents `no-data-loss`.
The guarantees had lost the promise about flapping and gray links, and had made the latency of a catch-up conditional on spare CPU. Several procedures lacked a step.

**Cause.** A change rewrote the page of its subject, and not the summaries on other pages.

**Fix.** The summaries now match the product, and both promises are stated again. The one about latency names its open bug.

One summary had to become weaker. It said that the audit log survives the loss of the primary site. An event behind a cut link cannot reach the other site, so that could only hold if every audited command were refused during an outage.
That includes `dr recover` and forcing async, which exist for outages. That argument [does not cover a working link](promotion-loses-audit-event.md).

**Test.** None beyond the checks of links and commands in test/docs.
