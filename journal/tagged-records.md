# Stored records have tagged fields and a checksum

Topic: controllers. etcd's records are written in the wire format of protocol buffers, with tags taken from the order of a structure's fields, so that the next release and the last can read them. A checksum follows each.

## The problem

Records were positional. A field added anywhere made every record of that kind unreadable to the release before, whether the
field was used or not, so a controller could never go back. And bbolt checks only its first two pages: with "bakery" turned into
"cakery" on the disk, `perchd export` wrote a backup of a customer that never existed, and a leader would have served it.

## Options

All were argued, and only the last was built.

| | |
| --- | --- |
| A `.proto` message for each record | The usual answer. But the records hold the whole config model, so each of its fields would be written four times: structure, schema, message and conversion. A forgotten conversion loses a setting silently. |
| The config's JSON | It exists, and has names. Terms and node records have no JSON, and a leader must read 120 MB of it before it leads. |
| Tags from fields' names | Survives reordering but not renaming, and Debian 12's Boost.PFR cannot give names. |
| **Tags from fields' places** | No field can be forgotten, and the same `fields()` and `since()` serve both archives. The price is a rule: released fields keep their places, and new ones go last. |

Fields at their initial values are written too. Leaving them out would be shorter, but a release that changed a default would then
change what was stored.

## What an older reader may skip

Skipping every unknown field is wrong for config: an old leader would drop a new filter, and serve the customer without it.
Refusing every one is wrong for a new counter, which would bar the way back for nothing. So the writer decides. A field that is marked
with `since` raises the record's format byte, and only while it is in use. All others are skipped.

## Limits

Records of format 4 are read as they are, and gain tags and a checksum when they are next written. The checksum covers a value,
not its key, nor the pages that lead to it: a damaged key can still hide a record. A digest of the whole state would show that, and [was built later](bugs/damaged-key-hides-a-record.md).

**Tests.** `tests/base/tagged_archive_test.cc`; `tests/daemon/test_export.py`: `test_a_flipped_bit_in_the_database_gives_no_backup`.
