# Debian 13

Topic: operating. One source builds on Debian 12 and 13, from each release's own packages. The tests run on 12 alone.

A tree from shortly before 74030e9 was built in a root made by `debootstrap`, under the host's kernel. `scripts/package deb` and `scripts/demo` passed there, once.
The package was not installed, and nothing keeps later changes from breaking that build.

| what differed | cure |
| --- | --- |
| Boost's package has another name | a release's number after a name in `scripts/packages` |
| etcd 3.5 keeps its definitions in other folders, with one more import | a glob, and one more pattern to cut |
| cpp-httplib 0.18 changed `enqueue`, `process_request` and `get_header_value` | only `process_request` needs an `#ifdef` |
| clang would not return a structure from a function for BPF | that function is always inlined |
| g++ refused one assignment from braces | the type is named |

A review had found the first three by reading, but for `get_header_value`. We expected `-Werror` to cost the most, and it raised nothing.
Carrying a copy of cpp-httplib would have spared the `#ifdef`, and lost Debian's security updates.
