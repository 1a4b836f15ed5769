# `disk-unverified` named a reboot on a node that never restarted

- **Found by** a model-run independent test, once. Twelve simulated schedules did not repeat it.
- **Cause, by reading.** A replica that a leader creates compares its log like one after a reboot, because it may replace one that a rollback has erased. The alarm had one text for both.
- **Fix.** On a verified or new disk, the alarm names the new replicas. The wait is unchanged.
- **Test.** None shows it.
