# Reading config

Topic: operating. libyaml's events go into a tree of our own, for speed and for a line with each mistake.

A site's whole config may come as one document: 2,500 customers of 28 circuits and 28 neighbours are 18 MB of YAML.
Every mistake in it must be reported with its line.

| reader | seconds for those 18 MB (one run) | |
| --- | --- | --- |
| yaml-cpp | 4.42, to load its tree alone | kept for the small files of nodes and scenarios |
| libyaml's events into a flat tree of our own | 0.54, with decoding and validation | chosen |
| nlohmann-json for JSON, beside either | not timed | its values carry no lines, and it would be a second path |

JSON goes through libyaml too, as the YAML that it is: 0.67 s for the same config on one line of 15 MB. The price is
that JSON's surrogate escapes are refused, but every text in a config must be ASCII anyway.

The tree keeps scalars as text and lets the schema give them a type, so `urpf: off` is not a truth and `64500:10` is not
a time of day. Aliases share nodes, and a bound on the document as if written out stops one that doubles itself at each
step.

One table of keys for each struct (`config/schema.h`) drives both reading and printing. It fails to compile if a field
has no key, and a test fails if a key is missing from `docs/config.md`.

A key without a value was at first going to mean its default. It is refused instead: `acl_in:` with the name forgotten
would have removed a filter in silence. `md5_password: !secret` is refused for the same reason, as YAML reads it as a
tag on nothing.
