#pragma once

// Keeps from the reflectors what Perch cannot vouch for. All customers share them, and real ones crash on
// attributes that they parse and Perch would only pass on. docs/bgp.md lists what is known.

#include "config/backbone_filter.h"
#include "routing/attributes.h"

namespace perch::bgp {

// Removes the attributes and communities that are neither known nor named by `filter`.
void remove_unknown(const config::BackboneFilter& filter, routing::Attributes& attributes);

// What remove_unknown() would remove, as "attribute 20, extended community type 0x800b". Empty if nothing.
std::string describe_unknown(const config::BackboneFilter& filter, const routing::Attributes& attributes);

// Empty if the route is within the limits. `encoded_bytes` is the size of `attributes` on the wire.
std::string why_over_limit(const config::BackboneFilter& filter, const routing::Attributes& attributes,
                           size_t encoded_bytes);

}  // namespace perch::bgp
