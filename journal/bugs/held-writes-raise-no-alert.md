# Held writes raised no alert

**Found by** a model-run independent test.

**Symptom.** After `dr promote --hold-writes` and a rejoin, every write failed and the status was critical, but no alert was pending.

**Cause.** No metric had the hold.

**Fix.** The metric `twinkv_cluster_writes_held` and the critical alert `TwinkvWritesHeld`.

**Test.** "held writes are critical" in `deploy/prometheus/alerts_test.yml`. The metrics test requires each metric of the rules.

**Cost.** None.
