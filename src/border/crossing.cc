#include "border/crossing.h"

#include "bgp/asbr_communities.h"
#include "bgp/reflector_notes.h"
#include "bgp/render.h"
#include "bgp/tenant_mark.h"
#include "bgp/update.h"
#include "bgp/update_writer.h"

namespace perch::border {
namespace {

using config::LargeCommunity;
using routing::Attributes;

// A route of low preference then loses to another PE's even where the ASBR heeds no community.
constexpr int kPrependsForLowPreference = 3;

void erase_if(auto& list, const auto& unwanted) {
  list.erase(std::remove_if(list.begin(), list.end(), unwanted), list.end());
}

// Without ORIGINATOR_ID and CLUSTER_LIST.
std::optional<Attributes> decode(Bytes attributes) {
  Buffer body;
  Appender(body).u16(0);
  Appender(body).u16(static_cast<uint16_t>(attributes.size()));
  append(body, attributes);
  bgp::Update update;
  if (decode_update(body, {.internal = true}, update)) return std::nullopt;
  return std::move(update.attributes);
}

std::optional<Buffer> encode(const Attributes& attributes) {
  Buffer out;
  bgp::encode_attributes(out, attributes, /*four_byte_as=*/true);
  return out.size() <= bgp::kMaxAttributeBytes ? std::optional(std::move(out)) : std::nullopt;
}

bool stays_in_the_as(const Attributes& attributes) {
  return attributes.has(routing::kNoExport) || attributes.has(routing::kNoExportSubconfed);
}

// Removes the communities that mean something only on the side that the route leaves. False if no target is
// left.
bool keep_what_crosses(const Crossing& crossing, Attributes& attributes) {
  erase_if(attributes.extended_communities, [&](Target each) {
    return !bgp::is_transitive(each) || bgp::is_encapsulation(each) ||
           (bgp::is_route_target(each) && !crossing.covers(each));
  });
  erase_if(attributes.large_communities, [&](const LargeCommunity& each) {
    if (bgp::is_reflector_note(each)) return !bgp::is_part_of_tenant_mark(Target{uint64_t{each.first} << 32});
    return each.global == crossing.own_asn &&
           (each.first == bgp::kPreferenceFunction || each.first == bgp::kSiteFunction);
  });
  if (crossing.graceful_shutdown) attributes.add(routing::kGracefulShutdown);
  return std::ranges::any_of(attributes.extended_communities, bgp::is_route_target);
}

void tell_preference(config::Asn own_asn, uint32_t local_pref, Attributes& attributes) {
  if (local_pref == routing::kDefaultLocalPref) return;
  const bool is_low = local_pref < routing::kDefaultLocalPref;
  attributes.add(
      LargeCommunity{own_asn, bgp::kPreferenceFunction, is_low ? bgp::kLowPreference : bgp::kHighPreference});
  for (int i = 0; is_low && i < kPrependsForLowPreference; ++i) attributes.as_path.prepend(own_asn);
  if (local_pref == 0) attributes.add(routing::kGracefulShutdown);
}

}  // namespace

Crossing Crossing::of(const config::Site& site, const config::BorderPeer* peer) {
  if (peer == nullptr || peer->role != config::PeerRole::asbr) return {};
  return {site.asn, peer->asn, site.number, peer->graceful_shutdown, peer->targets};
}

std::optional<Buffer> Crossing::outward(Bytes of_a_client) const {
  std::optional<Attributes> attributes = decode(of_a_client);
  if (!attributes || stays_in_the_as(*attributes)) return std::nullopt;
  for (const Target each : attributes->extended_communities) {
    if (bgp::is_part_of_tenant_mark(each)) attributes->add(bgp::reflector_note(raw(each)));
  }
  if (!keep_what_crosses(*this, *attributes)) return std::nullopt;
  tell_preference(own_asn, std::exchange(attributes->local_pref, {}).value_or(routing::kDefaultLocalPref),
                  *attributes);
  attributes->add(LargeCommunity{own_asn, bgp::kSiteFunction, site_number});
  attributes->as_path.prepend(own_asn);
  return encode(*attributes);
}

std::optional<Buffer> Crossing::inward(Attributes attributes) const {
  const bool is_loop = attributes.as_path.count(own_asn) != 0 ||
                       attributes.has(LargeCommunity{own_asn, bgp::kSiteFunction, site_number});
  if (is_loop || attributes.as_path.neighbour() != asn || !keep_what_crosses(*this, attributes))
    return std::nullopt;
  attributes.local_pref = attributes.has(routing::kGracefulShutdown) ? 0 : routing::kDefaultLocalPref;
  return encode(attributes);
}

}  // namespace perch::border
