#include "cli/configuring/delivery.h"

#include <thread>

#include "cli/configuring/collisions.h"
#include "cli/configuring/extranets.h"
#include "cli/configuring/first_names.h"
#include "cli/sites/fleet.h"

namespace perch::cli {
namespace {

constexpr size_t kMaxNamed = 10;
constexpr auto kLongestWaitForRival = 30s;
constexpr auto kPauseForRival = 1s;

// A site that has lost its config does not tell them. They are not needed if all is to be replaced.
Json identities_of_recipient(Client& client, bool may_replace_all) {
  try {
    return client.get("/v1/identities");
  } catch (const Failure& failure) {
    if (failure.code != "conflict" || !may_replace_all) throw;
    return {{"customers", Json::array()}, {"held", Json::array()}, {"has_tenants", true}};
  }
}

// The config that the sites would have, of those where that differs from what they have.
Identities proposals(const Arguments& arguments, std::vector<Delivery>& deliveries, Identities& present) {
  Identities proposed;
  for (Delivery& delivery : deliveries) {
    const std::string& site = delivery.client.site().name;
    const bool may_replace_all = delivery.file.document.backup || arguments.prune || arguments.force;
    if (!present.contains(site)) present[site] = identities_of_recipient(delivery.client, may_replace_all);
    Json& identities = proposed.try_emplace(site, present.at(site)).first->second;
    const config::Document& document = delivery.file.document;
    const config::TenantNames names = names_in(identities).with(delivery.file.renamings);
    if (names.empty() || document.backup) {
      overlay(identities, document);
    } else if (const auto stored = names.stored(document)) {  // or else the site will say what is wrong
      identities["tenant_names"] = names.table();
      overlay(identities, *stored);
    }
  }
  std::erase_if(proposed, [&](const auto& entry) { return entry.second == present.at(entry.first); });
  return proposed;
}

// As the site will itself, once the trial has begun.
void hold_for_trial(Json& proposed, const Json& present) {
  if (present.contains("numbering") && present.at("numbering") != proposed.at("numbering"))
    proposed["held_numbering"] = present.at("numbering");
  const Json& former = present.at("customers");
  for (size_t i = 0; i < former.size(); ++i) {
    if (former[i] != proposed.at("customers").at(i)) proposed["held"].push_back(former[i]);
  }
}

// As the site will itself, until the customers' nodes have let them go.
void hold_public_prefixes(Json& proposed, const Json& present) {
  const auto prefixes_of = [](const Json& customer) {
    return customer.value("public_prefixes", std::set<std::string>());
  };
  const Json& former = present.at("customers");
  for (size_t i = 0; i < former.size(); ++i) {
    std::set<std::string> given_up = prefixes_of(former[i]);
    for (const std::string& kept : prefixes_of(proposed.at("customers").at(i))) given_up.erase(kept);
    if (given_up.empty()) continue;
    const std::string name = former[i].at("name");
    proposed["held"].push_back(
        {{"name", name}, {"tenant", former[i].value("tenant", name)}, {"public_prefixes", given_up}});
  }
}

using Uses =
    std::map<std::pair<std::string, std::string>, std::set<std::string>>;  // tenants, by site and target

Uses uses_in(const Identities& fleet) {
  Uses uses;
  for (const auto& [site, identities] : fleet) {
    for (const Json& customer : identities.at("customers")) {
      for (const std::string target : customer.value("targets", Json::array()))
        uses[{site, target}].insert(customer.value("tenant", customer.at("name").get<std::string>()));
    }
  }
  return uses;
}

// Two strangers' sandboxes would refuse each other's routes, but other vendors' PEs would mix them.
std::set<std::string> find_strangers(const Identities& before, const Identities& after) {
  Uses taken = uses_in(after);
  for (const auto& [use, tenants] : uses_in(before)) {
    if (std::ranges::includes(tenants, taken[use])) taken.erase(use);
  }
  std::set<std::string> found;
  const auto search = [&](const Identities& fleet, std::string_view remark) {
    for (const SharedTarget& shared : find_shared_targets(fleet)) {
      for (const auto& [site, users] : shared.users) {
        if (taken.contains({site, shared.target}) && !shared.has_partner_of(site))
          found.insert(fmt::format("{} would be shared by {}{}", shared.target, shared.holders(), remark));
      }
    }
  };
  search(after, "");
  if (taken.empty() || !found.empty()) return found;

  Identities lately = with_held(after);
  for (const auto& [site, identities] : before) {
    for (const Json& customer : identities.at("customers")) lately[site]["customers"].push_back(customer);
  }
  search(lately,
         "; it is held for a customer that gives it up, until that is confirmed and its routes are gone");
  return found;
}

void refuse_if_any(const std::set<std::string>& found, std::string_view advice) {
  if (found.empty()) return;
  std::string lines;
  for (size_t named = 0; const std::string& line : found) {
    if (named++ < kMaxNamed) lines += "\n  " + line;
  }
  if (found.size() > kMaxNamed) lines += fmt::format("\n  and {} more", found.size() - kMaxNamed);
  give_up(Cause::bad_input, "nothing was changed: {}{}", advice, lines);
}

// Throws a Failure if another site has any of the prefixes. Returns the first by name that has reserved one.
std::optional<std::string> find_rival(const Target& target, const std::string& site, const Json& refusal) {
  const std::optional<Target> fleet = whole_fleet(target);
  Answers answers = fleet ? get_each(*fleet, "/v1/identities") : Answers{};
  std::erase_if(answers.missing, [&](const auto& entry) { return entry.first == site; });
  constexpr std::string_view kRefusal =
      "its public prefixes cannot be compared with every site's, and nothing was changed; --unchecked goes "
      "ahead";
  if (!answers.missing.empty()) give_up(Cause::refused, "{}{}", kRefusal, answers.excuses());

  Identities others(answers.given.begin(), answers.given.end());
  others.erase(site);
  auto unknown = refusal.at("joined_borders").get<std::set<std::string>>();
  for (const auto& [name, identities] : others) {
    if (!identities.contains("numbering"))
      unknown.clear();  // it has no config yet, and they may become its own
    for (const std::string border : identities.value("/numbering/borders"_json_pointer, Json::array()))
      unknown.erase(border);
  }
  if (!unknown.empty())
    give_up(Cause::refused, "{}\n  your fleet file lacks the site of the border {}", kRefusal,
            *unknown.begin());

  Identities all = with_held(std::move(others));
  std::set<std::string> old;
  find_public_overlaps(all, old);
  all[site] = {{"customers", refusal.at("customers")}};
  std::set<std::string> found;
  find_public_overlaps(all, found);
  for (const std::string& each : old) found.erase(each);
  refuse_if_any(found, "it would collide with another site");

  if (!refusal.contains("reservation")) return std::nullopt;
  for (const auto& [name, identities] : all) {
    if (!identities.contains("reserved")) continue;
    const Json theirs{{"customers", identities.at("reserved")}};
    find_public_overlaps({{site, all.at(site)}, {name, theirs}}, found);
    if (!found.empty()) return name;
  }
  return std::nullopt;
}

}  // namespace

std::vector<Delivery> check_against_fleet(const Arguments& arguments, std::vector<Delivery>& deliveries) {
  const std::optional<Target> fleet = whole_fleet(arguments.api);
  if (fleet && arguments.unchecked && arguments.share_targets)
    give_up(Cause::bad_input, "--share-targets must tell the other sites, so it cannot go with --unchecked");
  if (!fleet || arguments.unchecked) return {};
  Identities before;
  Identities after = proposals(arguments, deliveries, before);
  const auto has_newcomer = [&](Delivery& each) {
    return names_a_newcomer(each.file.document, before.at(each.client.site().name));
  };
  if (after.empty() && !arguments.share_targets && std::ranges::none_of(deliveries, has_newcomer)) return {};

  Answers answers = get_each(*fleet, "/v1/identities");
  std::erase_if(answers.missing, [&](const auto& entry) { return before.contains(entry.first); });
  if (!answers.missing.empty()) {
    give_up(
        Cause::refused,
        "its numbers cannot be compared with every site's, and nothing was changed; --unchecked goes ahead{}",
        answers.excuses());
  }
  for (auto& [site, identities] : answers.given) before.emplace(site, std::move(identities));
  for (auto& [file, client] : deliveries)
    file.renamings = renamings_for(file.document, client.site().name, before);
  after = proposals(arguments, deliveries, before);
  for (auto& [site, identities] : after) {
    hold_public_prefixes(identities, before.at(site));
    if (arguments.confirm_within_s != 0) hold_for_trial(identities, before.at(site));
  }
  after.insert(before.begin(), before.end());

  std::set<std::string> collisions = find_collisions(with_held(after));
  if (!collisions.empty()) {
    for (const std::string& old : find_collisions(with_held(before))) collisions.erase(old);
  }
  refuse_if_any(collisions, "it would collide with another site");
  if (!arguments.share_targets)
    refuse_if_any(find_strangers(before, after), "give --share-targets if these are meant to be one VPN");
  return join_extranets(*fleet, arguments.share_targets, before, after, deliveries);
}

// Of two requests that see each other, the one whose site's name sorts later lets its reservation run out.
std::string compare_public_prefixes(const Target& target, const std::string& site, const Json& refusal) {
  for (auto waited = 0s;; waited += kPauseForRival) {
    const std::optional<std::string> rival = find_rival(target, site, refusal);
    if (!rival) return refusal.value("reservation", "true");
    if (waited >= kLongestWaitForRival)
      give_up(Cause::failed, "another tenant asks for these public prefixes in {}; nothing was changed",
              *rival);
    std::this_thread::sleep_for(kPauseForRival);
    if (site < *rival) return "false";
  }
}

}  // namespace perch::cli
