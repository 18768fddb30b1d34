# A command that was ended left a part of a file, which blocked the next

Bug DU6. Fixed. Effect: recovery.

**Found by** an independent test of durability and the operator's tools, DU6.

**How it showed.** An `add-node` that was ended left an empty key, and `replace-controller` then refused the folder. An `init` that met a full disk
could not be repeated. `backup` left an empty file.

**Cause.** Files got their names before their text, in `perchd export` too. And `init` wrote its mark of a finished folder first.

**Fix.** `security/whole_file.h` names a file once it is synced. `add-node` accepts the files that it would write itself. `init` notes what it is
about to make, writes the authority last, and clears away an unfinished run.

**Cost.** A killed command may leave a `.perch-draft-*` file, which only its owner can read.

**Test.** `tests/interop/test_interrupted_command_blocks_the_folder.py`.
