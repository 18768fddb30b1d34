#include "routing/attributes.h"

#include <fmt/ranges.h>

namespace perch::routing {
namespace {

bool contains(const auto& list, const auto& value) { return std::ranges::find(list, value) != list.end(); }

void add_once(auto& list, const auto& value) {
  if (!contains(list, value)) list.push_back(value);
}

void edit_list(auto& list, const auto& removed, const auto& added) {
  for (const auto& value : removed) list.erase(std::remove(list.begin(), list.end(), value), list.end());
  for (const auto& value : added) add_once(list, value);
}

bool is_swept(const config::Set& edit, const auto& community) {
  return std::ranges::any_of(edit.remove_communities.wildcards,
                             [&](const auto& wildcard) { return wildcard.matches(community); });
}

// Removes what the edit's wildcards match.
void sweep(const config::Set& edit, auto& standard, auto& large) {
  if (edit.remove_communities.wildcards.empty()) return;
  const auto goes = [&](const auto& community) { return is_swept(edit, community); };
  standard.erase(std::remove_if(standard.begin(), standard.end(), goes), standard.end());
  large.erase(std::remove_if(large.begin(), large.end(), goes), large.end());
}

}  // namespace

void AsPath::prepend(Asn asn) {
  if (segments.empty() || segments.front().type != AsSegment::Type::sequence)
    segments.emplace(segments.begin());
  segments.front().asns.insert(segments.front().asns.begin(), asn);
}

size_t AsPath::length() const {
  size_t length = 0;
  for (const AsSegment& segment : segments) {
    length += segment.type == AsSegment::Type::set ? 1 : segment.asns.size();
  }
  return length;
}

size_t AsPath::count(Asn asn) const {
  size_t count = 0;
  for (const AsSegment& segment : segments) count += std::ranges::count(segment.asns, asn);
  return count;
}

Asn AsPath::neighbour() const {
  if (segments.empty() || segments.front().type != AsSegment::Type::sequence) return 0;
  return segments.front().asns.empty() ? 0 : segments.front().asns.front();
}

bool Attributes::has(Community community) const { return contains(communities, community); }
bool Attributes::has(ExtendedCommunity community) const { return contains(extended_communities, community); }
bool Attributes::has(const LargeCommunity& community) const { return contains(large_communities, community); }

void Attributes::add(Community community) { add_once(communities, community); }
void Attributes::add(ExtendedCommunity community) { add_once(extended_communities, community); }
void Attributes::add(const LargeCommunity& community) { add_once(large_communities, community); }

void Attributes::apply(const config::Set& edit) {
  if (edit.local_pref) local_pref = edit.local_pref;
  if (edit.med) med = edit.med;
  for (auto asn = edit.prepend.rbegin(); asn != edit.prepend.rend(); ++asn) as_path.prepend(*asn);
  const bool is_long_lived_stale = has(kLlgrStale);
  sweep(edit, communities, large_communities);
  edit_list(communities, edit.remove_communities.standard, edit.add_communities.standard);
  // Only this tells other routers to prefer any live route, so no policy removes it (RFC 9494, 4.3).
  if (is_long_lived_stale) add(kLlgrStale);
  edit_list(extended_communities, edit.remove_communities.extended, edit.add_communities.extended);
  edit_list(large_communities, edit.remove_communities.large, edit.add_communities.large);
}

void compose(config::Set& edit, const config::Set& then) {
  if (then.local_pref) edit.local_pref = then.local_pref;
  if (then.med) edit.med = then.med;
  edit.prepend.insert(edit.prepend.begin(), then.prepend.begin(), then.prepend.end());
  const auto compose_list = [&](auto kind) {
    for (const auto& value : then.remove_communities.*kind) add_once(edit.remove_communities.*kind, value);
    edit_list(edit.add_communities.*kind, then.remove_communities.*kind, then.add_communities.*kind);
  };
  sweep(then, edit.add_communities.standard, edit.add_communities.large);
  compose_list(&config::Communities::wildcards);
  compose_list(&config::Communities::standard);
  compose_list(&config::Communities::extended);
  compose_list(&config::Communities::large);
}

bool carries(const Attributes& attributes, const config::Set& edit, Community community) {
  if (community == kLlgrStale && attributes.has(community)) return true;
  return contains(edit.add_communities.standard, community) ||
         (attributes.has(community) && !contains(edit.remove_communities.standard, community) &&
          !is_swept(edit, community));
}

std::string to_string(const AsPath& path) {
  std::string text;
  for (const AsSegment& segment : path.segments) {
    const bool is_set = segment.type == AsSegment::Type::set;
    text.reserve(text.size() + 11 * segment.asns.size() + 2);
    if (!text.empty()) text += ' ';
    if (is_set) text += '{';
    for (const Asn& asn : segment.asns) {
      if (&asn != segment.asns.data()) text += is_set ? ',' : ' ';
      const fmt::format_int digits(asn);
      text.append(digits.data(), digits.size());
    }
    if (is_set) text += '}';
  }
  return text;
}

}  // namespace perch::routing
