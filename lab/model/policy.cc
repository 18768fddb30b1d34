#include "lab/model/policy.h"

#include <nlohmann/json.hpp>

#include "lab/model/addresses.h"

namespace perch::lab {
namespace {

using nlohmann::json;

constexpr uint32_t kFirstLocalPref = 150;
constexpr uint32_t kFirstMed = 500;

json community_list(uint32_t community) { return json::array({community_text(community)}); }

}  // namespace

void Policy::rewrite(Tag tag, uint8_t prefix_length, Attributes& attributes) const {
  for (uint32_t term = 0; term < selective_terms_; ++term) {
    const Kind kind = kind_of(term);
    if (kind == Kind::mark) {
      if (prefix_length == length_marked_by(term)) attributes.add_community(mark_of(term));
      continue;
    }
    if (tag != first_tag() + term) continue;
    if (kind == Kind::set_med) attributes.med = kFirstMed + term;
    if (kind == Kind::prefer && side_ == Side::import) attributes.local_pref = kFirstLocalPref + term;
    if (kind == Kind::prefer && side_ == Side::export_) {
      attributes.as_path.insert(attributes.as_path.begin(), 2, kProviderAs);
    }
    return;
  }
}

json Policy::terms() const {
  json terms = json::array();
  for (uint32_t t = 0; t < selective_terms_; ++t) {
    terms.push_back(term(t));
    terms.back()["name"] = fmt::format("term-{}", t);
  }
  terms.push_back({{"name", "rest"}, {"action", "accept"}});
  return terms;
}

json Policy::term(uint32_t term) const {
  const Tag tag = first_tag() + term;
  const json by_community{{"communities", community_list(tag_community(tag))}};
  switch (kind_of(term)) {
    case Kind::reject:
      return {{"match", by_community}, {"action", "reject"}};
    case Kind::prefer:
      return {{"match", {{"as_path", fmt::format("_{}_", tag_as(tag))}}},
              {"set", side_ == Side::import ? json{{"local_pref", kFirstLocalPref + term}}
                                            : json{{"prepend", json::array({kProviderAs, kProviderAs})}}},
              {"action", "accept"}};
    case Kind::mark: {
      const auto range = fmt::format("0.0.0.0/0 ge {0} le {0}", length_marked_by(term));
      return {{"match", {{"prefixes", json::array({range})}}},
              {"set", {{"add_communities", community_list(mark_of(term))}}},
              {"action", "next"}};
    }
    case Kind::set_med:
      break;
  }
  return {{"match", by_community}, {"set", {{"med", kFirstMed + term}}}, {"action", "accept"}};
}

}  // namespace perch::lab
