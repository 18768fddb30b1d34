# YAML tags, and all that followed `---`, were passed over in silence

Bug DU5. Fixed. Effect: config.

**Found by** an independent test of durability and the operator's tools, DU5.

**How it showed.** With two context files joined by `---`, `perch check` passed a fleet that collided, and a delete went to the first site. In config,
`match: !not {...}` was read without its tag.

**Cause.** yaml-cpp loads one document and ignores tags, so it also dropped the `!` of `power_status_command: ! ping ...`. The config's own reader
checked the tags of scalars only. A context's `revoked` was ignored if it was a list, or not indented.

**Fix.** node.yaml, contexts and the lab's files go through `security/yaml_document.h`, which refuses all that with its line. So does the config's
reader for tags of lists and mappings.

**Cost.** A node whose file has such a part no longer starts. The changelog has the step.

**Test.** `tests/interop/test_second_yaml_document_is_ignored.py`.
