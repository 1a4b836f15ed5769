# `config check` accepted values that the cluster refused

**Found by** a model-run independent test of the operations.

**Symptom.** With `repair_after = "8760h"`, every `settings set` and `dr resume-writes` failed. With 18 controllers, those of the secondary site never
joined.

**Cause.** The file and the controllers had separate limits.

**Fix.** The file uses the controllers' constants. `repair_after` and `recover_after` may be up to 100 years in both, so a cluster that turned them
off keeps its file. The file may have at most 16 controllers.

**The same mistake elsewhere.** `max_write_stall` had no maximum in the file, and the order of durations was checked in nanoseconds, where the
controllers use milliseconds. The ranges of the link, the retention and IDs agree.

**Tests.** config: `TestControllerAcceptsEverySettingOfValidFile`, `TestControllerCountFitsRaftGroup`.

**Cost.** A file with over 16 controllers, or a `max_write_stall` above 30 days, no longer loads.
