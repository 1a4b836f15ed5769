# Python and Java called a rejection final although a call without a token could still be applied

**Found by** a model-run independent test.

**How it showed.** A load balancer held an HTTP call without a token. Its retry through Python or Java was `not-applied` in async. The call arrived after a promotion, and was applied.

**Cause.** Both clients add a token to each call, and the server takes a token for the caller's assertion that [all earlier calls had one](late-call-without-token.md).

**Fix.** The server sets `relies_on_token` on a rejection that only its token makes final. With the caller's request ID and without the caller's token, the clients treat that as `call_not_applied`.
A rejection that they have reported as unknown no longer fixes the token, so `recovery_token_changed` after it is no final rejection either.

| Rejected option | Reason |
|---|---|
| Decide by `both_sites` in the client | No rejection would be final between a promotion and the rejoin |
| Mark the token as implicit in the request | An earlier server refuses an unknown field |
| Repeat the call without a token | That call could itself be delayed |

**Test.** `TestPythonRejectionWithoutTokenIsFinalOnlyForItsCall`, and the cases with `relies_on_token` in clients/test/cases.json for both clients.

**Cost.** As in Go, a program with its own request IDs must pass a token or read the flag. Servers of version 5 do not set it, and call every such rejection final (`TestKnownIssueEarlierServerMakesTokenlessRejectionFinal`).
