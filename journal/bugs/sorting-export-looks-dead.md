# A node that sorted changes looked dead

**Found by** a model-run independent test, by reading the code.

**How it showed.** A revert or an incremental backup left a replica after 15 s of silence, and began again at another one with a longer timeout. A silence above 4 minutes could never finish.

**Cause.** The scans of the changes send nothing until they have a result.

**Fix.** They report their progress, and the export then sends an empty response every 3 s. A hung disk still causes a silence.

**Test.** `TestScansOfChangesReportProgressWithoutResult`, `TestExportSendsHeartbeatsOnlyWithProgress`.
