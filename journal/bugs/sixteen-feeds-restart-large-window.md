# Sixteen feeds exceeded the memory and restarted their window

**Found by** a model-run independent test.

**How it showed.** A node reached 938 MiB, and at most one feed finished in 40 s. Others failed as `overloaded`.

**Cause.** The array of urgent reads kept pointers into delivered changes. And all feeds began the window at once, although they could not all hold their part.

**Fix.** A taken read is cleared, and [four feeds at a time](../design/memory-budget.md#the-feed) read such a window. The remaining excess is a known issue.

**Test.** `TestReaderRetainsNoDeliveredValue`, `TestSixteenFeedsFinishLargeWindow`, `TestStalledSharesAdmitOneWaiterPerTimeout`.
