# A resolution after two runs of `apply` executed conflicts out of order

- **Found by** a model-run independent test. Version 5 has it too.
- **How it showed.** `apply` was interrupted and repeated, or ran first without the export of the old disks. One resolution of all conflicts then left a key with an earlier put: 1005 instead of 511.
- **Cause.** Conflicts were sorted by the rank of the run that had listed each. A rank depends on the files of the run and on the counters that are funded at its start.
- **Fix.** If a selected conflict has several tags, the command reads the writes of all, and raises each rank above those of the earlier writers of its keys. Only consecutive additions have no order.
  Storing new ranks in each run would not cover a resolution after an interrupted rerun, or two runs with different files.
- **Cost.** `dr conflicts list` then reads the writes of every open conflict, and keeps 40 bytes for each.
- **Test.** `TestResolutionOrdersConflictsOfTwoRuns`, and the interrupted and partial runs of `TestRandomResolutionsAroundRetries`.
