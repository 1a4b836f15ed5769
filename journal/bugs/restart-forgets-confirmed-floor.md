# A restarted secondary site refused both-sites snapshot reads

**Found by** a model-run independent test of the clients.

**Symptom.** After the loss of the primary site and a restart, a snapshot below the floor was readable, but not with both sites required.

**Cause.** Only a controller told a node that a floor was confirmed. The stored floor is a proposal, which a majority may lack.

**Fix.** A secondary node stores the confirmed epoch with its generation, and serves both-sites snapshot reads up to it.

**The same mistake elsewhere.** A primary node serves nothing before a controller has admitted it, and then gets the confirmed floor.

**Tests.** sim: `TestRestartedSecondarySiteServesBothSitesSnapshotRead`.

**Cost.** One more named log record a second on each secondary node, which earlier releases do not read.
