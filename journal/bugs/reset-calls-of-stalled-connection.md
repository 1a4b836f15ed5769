# A gRPC connection that did not read took unbounded memory

**Found by** a model-run independent test of the clients.

**Symptom.** A client stopped reading its socket, and sent 80 gets/s of a 1 MiB value with a deadline of 500 ms. The node grew to 2.7 GiB in 30 s.

**Cause.** The node stopped charging a response when it read the client's reset. The gRPC library frees it only in its writer, which was blocked in the socket.

**Fix.** A response that is reset during a write stays charged until the writer has reached a later stream, or is idle. A write that takes 40 s closes the connection.
The node now stays at 279 MiB in that case.

**The same mistake elsewhere.** The proxy uses the same code. HTTP and Go client connections already had a write timeout.
`TestStalledAndCanceledCallsReleaseMemoryAndFiles` stalls and cancels every gRPC method of a node.

**Test.** `TestCanceledCallsStayChargedWhileClientDoesNotRead`.

**Cost.** One deadline and one lock for each write to a gRPC connection. It is not measured.
