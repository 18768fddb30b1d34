#pragma once

// What becomes of a route's attributes on the way out. Peers with the same Rewrite share the result, so it
// holds no next hop: UpdateWriter adds each peer's own.

#include "routing/export_view.h"

namespace perch::bgp {

// A routing::Renderer. It leaves the offer's attributes as they are sent.
void render(const routing::Rewrite& rewrite, const routing::Offer& offer, Buffer& out);

// What render() does with a route, in words. It too leaves the offer's attributes as they are sent.
struct RenderReport {
  std::string refusal;  // empty if the route is sent
  std::string removed;  // by the backbone filter
};
RenderReport explain_rendering(const routing::Rewrite& rewrite, const routing::Offer& offer);

// In order of type, but for those that we only pass on.
void encode_attributes(Buffer& out, const routing::Attributes& attributes, bool four_byte_as);

}  // namespace perch::bgp
