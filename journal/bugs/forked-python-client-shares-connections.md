# A forked Python process received the responses of other processes

**Found by** a model-run independent test.

**How it showed.** A process used a `Client` once and then forked four workers. Gets returned the values of other keys, and rejected debits were acknowledged.

**Cause.** The idle connections had no owner, so all workers wrote to one inherited socket. They also inherited the lock and the connection limit as other threads had left them.

**Fix.** These belong to a `_ProcessState`, which a process with another ID replaces. A feed that a child continues opens its own stream from the last cursor. Go and Java programs cannot fork.

**Test.** The three tests of a child in `clients/test/test_python.py`.

**Cost.** Three `getpid` calls for each request.
