# Python and Java send waiting requests to a node that they have left

- **Found by** a model-run independent test.
- **Symptom.** With 320 threads and one hung node, writes took up to 75 s, and 64 to 112 of them failed although the cluster served.
- **Cause.** A call chose its endpoint before it waited for one of the 64 connections, so each further group of 64 went to the hung node.
- **Fix.** A call chooses its endpoint, and leaves it after a failure, while it holds its connection.
- **Test.** `clients/test/test_threads.py`, for both clients.
- **Cost.** None. No format has changed.
