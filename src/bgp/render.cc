#include "bgp/render.h"

#include "bgp/as_path.h"
#include "bgp/backbone_filter.h"
#include "bgp/encapsulation.h"
#include "bgp/tenant_mark.h"
#include "bgp/update_writer.h"
#include "config/edge_checks.h"

namespace perch::bgp {
namespace {

using routing::Attributes;
using routing::Rewrite;
using Type = AttributeType;

void erase_if(auto& list, const auto& unwanted) {
  list.erase(std::remove_if(list.begin(), list.end(), unwanted), list.end());
}

void rewrite_path(const Rewrite& rewrite, config::Asn ours, routing::AsPath& path) {
  for (routing::AsSegment& segment : path.segments) {
    if (rewrite.as_override) std::ranges::replace(segment.asns, *rewrite.as_override, ours);
    if (rewrite.remove_private_as) {
      erase_if(segment.asns, [&](config::Asn asn) {
        return config::is_private(asn) && asn != ours && asn != *rewrite.remove_private_as;
      });
    }
  }
  erase_if(path.segments, [](const routing::AsSegment& segment) { return segment.asns.empty(); });
}

void prepare_for_customer(const Rewrite& rewrite, const config::Set& edit, Attributes& attributes) {
  const config::Asn ours = rewrite.local_as.value_or(rewrite.asn);
  attributes.med.reset();  // RFC 4271, 5.1.4
  erase_if(attributes.extended_communities, [](config::ExtendedCommunity community) {
    return is_route_target(community) || !is_transitive(community);
  });
  rewrite_path(rewrite, ours, attributes.as_path);
  attributes.apply(edit);
  attributes.local_pref.reset();
  attributes.as_path.prepend(ours);
  if (rewrite.mark) attributes.add(*rewrite.mark);
  if (rewrite.graceful_shutdown) attributes.add(routing::kGracefulShutdown);
}

// Other PEs give way only by the low preference that we give a line that is being drained, a silent router's
// route and a floating static one. So a policy may lower that, but not raise it.
void prepare_for_backbone(const Rewrite& rewrite, const routing::Offer& offer) {
  Attributes& attributes = offer.attributes;
  const bool is_last_resort =
      attributes.has(routing::kGracefulShutdown) || offer.learned_by == routing::Protocol::static_route;
  const std::optional<uint32_t> highest = is_last_resort ? attributes.local_pref : std::nullopt;
  attributes.apply(offer.edit);
  if (highest) attributes.local_pref = std::min(attributes.local_pref, highest);
  remove_unknown(rewrite.backbone_filter, attributes);
  if (!attributes.local_pref) attributes.local_pref = routing::kDefaultLocalPref;
  for (const config::ExtendedCommunity target : rewrite.targets) attributes.add(target);
  attributes.add(kMplsInUdpCommunity);
  if (rewrite.mark) attributes.add(*rewrite.mark);
  add_tenant_mark(*rewrite.tenancy, attributes, rewrite.backbone_filter);
}

void encode_aggregator(Buffer& out, Type type, routing::Aggregator aggregator, bool four_byte_as) {
  Writer value = add_attribute(out, type, four_byte_as ? 8 : 6);
  if (four_byte_as) {
    value.u32(aggregator.asn);
  } else {
    value.u16(config::in_two_bytes(aggregator.asn));
  }
  value.u32(aggregator.address.value);
}

template <class List>
void encode_list(Buffer& out, Type type, const List& list, const auto& write_one) {
  if (list.empty()) return;
  Writer value = add_attribute(out, type, list.size() * sizeof(typename List::value_type));
  for (const auto& element : list) write_one(value, element);
}

// RFC 6793, 4.2.2.
void encode_for_old_speaker(Buffer& out, const Attributes& attributes) {
  if (needs_four_bytes(attributes.as_path)) encode_as_path(out, Type::as4_path, attributes.as_path, true);
  if (attributes.aggregator && attributes.aggregator->asn > 0xffff) {
    encode_aggregator(out, Type::as4_aggregator, *attributes.aggregator, true);
  }
}

// Outside the backbone, only an Internet gateway's sessions have a target: that of the customers' routes. Its
// neighbours are the routers that are to discard the packets, and NO_EXPORT stays on the route for them to
// obey.
bool is_blackhole_for_upstream(const Rewrite& rewrite, const Attributes& attributes) {
  return std::ranges::any_of(rewrite.targets, [&](auto target) { return attributes.has(target); }) &&
         attributes.has(routing::kBlackhole);
}

// Judged before the export policy's edits, so that a policy can add NO_EXPORT for the peer to obey.
const char* why_withheld(const Rewrite& rewrite, const routing::Offer& offer) {
  const Attributes& attributes = offer.attributes;
  if (rewrite.internal && offer.learned_by == routing::Protocol::ibgp) return "it came from a reflector";
  if (attributes.has(routing::kNoAdvertise)) return "it carries NO_ADVERTISE";
  if (attributes.has(routing::kLlgrStale) && !rewrite.long_lived_stale) {  // RFC 9494, 4.3
    return "it is LLGR_STALE, which this peer does not know";
  }
  if (rewrite.internal || is_blackhole_for_upstream(rewrite, attributes)) return nullptr;
  if (attributes.has(routing::kNoExport)) return "it carries NO_EXPORT";
  return attributes.has(routing::kNoExportSubconfed) ? "it carries NO_EXPORT_SUBCONFED" : nullptr;
}

// Empty if attributes of that size may be sent.
std::string why_too_large(const Rewrite& rewrite, const Attributes& attributes, size_t encoded_bytes) {
  const size_t counted = encoded_bytes - sizeof(kMplsInUdpCommunity) -
                         (rewrite.mark ? sizeof(*rewrite.mark) : 0) - tenant_mark_bytes(attributes);
  std::string reason = rewrite.internal ? why_over_limit(rewrite.backbone_filter, attributes, counted) : "";
  if (reason.empty() && rewrite.internal && encoded_bytes > config::kMostReflectedBytes)
    return "with its tenant's mark, its attributes are more than reflectors pass on";
  if (!reason.empty() || encoded_bytes <= kMaxAttributeBytes) return reason;
  return "its attributes do not fit an UPDATE";  // RFC 4271, 9.2
}

// Appends the attributes and returns nothing, or appends nothing and returns why.
std::string render_or_refuse(const Rewrite& rewrite, const routing::Offer& offer, Buffer& out) {
  if (const char* reason = why_withheld(rewrite, offer)) return reason;
  if (rewrite.internal) {
    prepare_for_backbone(rewrite, offer);
  } else {
    prepare_for_customer(rewrite, offer.edit, offer.attributes);
  }
  const size_t start = out.size();
  encode_attributes(out, offer.attributes, rewrite.four_byte_as);
  std::string refusal = why_too_large(rewrite, offer.attributes, out.size() - start);
  if (!refusal.empty()) out.resize(start);
  return refusal;
}

}  // namespace

void render(const Rewrite& rewrite, const routing::Offer& offer, Buffer& out) {
  render_or_refuse(rewrite, offer, out);
}

RenderReport explain_rendering(const Rewrite& rewrite, const routing::Offer& offer) {
  Attributes edited = offer.attributes;
  edited.apply(offer.edit);
  Buffer rendered;
  return {render_or_refuse(rewrite, offer, rendered),
          rewrite.internal ? describe_unknown(rewrite.backbone_filter, edited) : ""};
}

void encode_attributes(Buffer& out, const Attributes& attributes, bool four_byte_as) {
  add_attribute(out, Type::origin, 1).u8(raw(attributes.origin));
  encode_as_path(out, Type::as_path, attributes.as_path, four_byte_as);
  if (attributes.med) add_attribute(out, Type::med, 4).u32(*attributes.med);
  if (attributes.local_pref) add_attribute(out, Type::local_pref, 4).u32(*attributes.local_pref);
  if (attributes.atomic_aggregate) add_attribute(out, Type::atomic_aggregate, 0);
  if (attributes.aggregator) encode_aggregator(out, Type::aggregator, *attributes.aggregator, four_byte_as);
  encode_list(out, Type::communities, attributes.communities,
              [](Writer& value, config::Community community) { value.u32(raw(community)); });
  encode_list(out, Type::extended_communities, attributes.extended_communities,
              [](Writer& value, config::ExtendedCommunity community) { value.u64(raw(community)); });
  if (!four_byte_as) encode_for_old_speaker(out, attributes);
  encode_list(out, Type::large_communities, attributes.large_communities,
              [](Writer& value, const config::LargeCommunity& community) {
                value.u32(community.global);
                value.u32(community.first);
                value.u32(community.second);
              });
  append(out, attributes.unknown);
}

}  // namespace perch::bgp
