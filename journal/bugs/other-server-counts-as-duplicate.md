# Another server counted as a duplicate

Three upgrade tests failed together. Their archived cluster names its original ports, and another test's gRPC server had taken one of them. A peer probes the
recorded address of a process that has moved. The first frame of HTTP/2 starts with two zero bytes, which read as an acceptance and an empty address, so every moved process was refused.

The probe now requires a host and a port. `TestSecondProcessIsRefusedWhileFirstRuns` starts a gRPC server at the first address.
