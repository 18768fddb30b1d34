#pragma once

// AS_PATH on the wire, with numbers of four bytes or, for an old speaker, two (RFC 6793).

#include "bgp/attribute.h"
#include "routing/attributes.h"

namespace perch::bgp {

// False if it is malformed (RFC 7606, 7.2), holds AS 0 (RFC 7607), or comes from a confederation.
[[nodiscard]] bool decode_as_path(Bytes value, bool four_byte_as, routing::AsPath& path);

// Numbers that do not fit are written as AS_TRANS.
void encode_as_path(Buffer& out, AttributeType type, const routing::AsPath& path, bool four_byte_as);

[[nodiscard]] bool needs_four_bytes(const routing::AsPath& path);

// Puts back what AS_TRANS stood for (RFC 6793, 4.2.3).
void merge_as4_path(routing::AsPath& path, const routing::AsPath& as4_path);

}  // namespace perch::bgp
