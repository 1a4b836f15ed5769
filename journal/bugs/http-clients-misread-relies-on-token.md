# Python and Java misread `relies_on_token` in two cases

**Found by** a model-run independent test of [the fix that added the flag](http-clients-vouch-for-tokenless-call.md).

**How it showed.** Both cases need the caller's request ID, outside sync.

1. After one connection failure, a rejected commit was repeated for a minute, and ended as an unknown outcome without `call_not_applied`.
2. After `dr recover`, a delayed commit got `recovery_token_changed` with `call_not_applied`. The manual's example took the new token, and applied a payment whose final rejection another worker had.

**Cause.** The clients turned the flag into `call_not_applied` for every code, and that covers only one attempt.

**Fix.** The flag covers all attempts of the object, because each had a token. A commit that follows a returned `call_not_applied` still waits for a final answer.
The clients ignore the flag on `recovery_token_changed`, which then fails the commit as after a promotion. The manual's example excludes that code, which the server can also send with `call_not_applied`.
The server keeps the flag on that code, because an earlier call without a token can still be applied.

**Test.** Three cases with `relies_on_token` in clients/test/cases.json, for both clients.
