# Name lookups apart from dials

With a silent first name server, each lookup takes 5 s. A dial attempt ended after 1 s, and a peer's dial as soon as its queued frames expired, so no lookup ever finished, and sync did not return.

Longer timeouts would have added 5 s to every reconnection, which is more than a 3 s drop leaves. Package `resolve` instead runs each lookup to its end and keeps the answer. A dial waits 50 ms
for a current answer, so a healthy name server still takes effect at once. A dead peer costs one lookup a second, instead of one for each attempt on each lane.

A command has no earlier answers, and its probes time out after 2 s. It therefore looks up all names first. It does not wait for names that take 200 ms longer than the slowest
successful one, because those of a destroyed site may never resolve.

With the first of two name servers silent, sync returned 12.8 s after the secondary site restarted, in one run.
