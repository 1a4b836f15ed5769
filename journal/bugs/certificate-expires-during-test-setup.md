# A test's certificate expired during its setup

- **Found by** one failure of `TestResumedSessionRefusesInvalidPeer` in CI, whose output is lost.
- **How it showed.** The test fails if its process is stopped for 6 s after the certificate is issued. That this happened in CI is an inference: a reading found no race in the product.
- **Cause.** The test had 5 to 6 s of real time to write two certificates and an authority, and to connect three times. Three other tests of the package had 3 to 4 s.
- **Fix.** All four run in `testing/synctest`, whose time stands still during the setup. They connect in memory, so no other process can dial their ports either.
- **Test.** The same tests, with the same lifetimes.
