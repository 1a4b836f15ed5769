# A feed that lacked memory repeated changes

**Found by** a model, by reading the code.

**How it showed.** Only in a test of the reader: changes were delivered twice before one cursor.

**Cause.** A reader without free memory delivers the changes that it has. If its window spanned several snapshots and later exceeded the buffer, the reader shortened it and read it again.

**Fix.** A window that has delivered a change is never shortened.

**Test.** `TestShortageOfMemoryRepeatsNoChange`.
