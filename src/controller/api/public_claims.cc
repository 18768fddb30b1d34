#include "controller/api/public_claims.h"

#include "bgp/tenant_mark.h"
#include "config/internet.h"
#include "config/text.h"
#include "controller/api/receipts.h"

namespace perch::controller {
namespace {

constexpr Duration kLongestSurvey = 2s;
constexpr Duration kKeptFor = 10s;              // longer than a request waits
constexpr Duration kReservationListedFor = 5s;  // so long may a client that has given up hold up another
constexpr size_t kMostOldReservations = 64;
constexpr unsigned kRowsInAPage = 500;

using Wish = std::pair<Prefix, const config::Customer*>;

using Wishes = std::map<Family, std::vector<Wish>>;

// Any reflector may lead to another site.
bool has_backbone(const config::Site* site) {
  return site != nullptr && site->borders && std::ranges::any_of(site->borders->peers, [](const auto& peer) {
           return peer.role == config::PeerRole::reflector || peer.role == config::PeerRole::site;
         });
}

// None of a lone site's has been compared, so all are new when it gets a backbone.
Wishes new_prefixes(const config::Document& document, Cell& cell) {
  const bool joins = document.site && has_backbone(&*document.site) && !has_backbone(cell.site.get());
  Wishes wishes;
  const auto add = [&](const config::Customer& customer, const Customer* stored) {
    const bool is_same = stored != nullptr && stored->config().tenant_or_name() == customer.tenant_or_name();
    for (const Prefix& prefix : customer.public_prefixes) {
      if (joins || !is_same || !config::is_public(stored->config(), prefix))
        wishes[prefix.family()].emplace_back(prefix.network(), &customer);
    }
  };
  auto others = joins ? cell.ids : decltype(cell.ids)();
  for (const config::Customer& customer : document.customers) {
    add(customer, cell.find(customer.name));
    others.erase(customer.name);
  }
  for (const auto& [name, id] : others) add(cell.customers.at(id).config(), nullptr);
  return wishes;
}

Prefix space_of(const std::vector<Wish>& wishes) {
  Prefix space = wishes.front().first;
  for (const auto& [prefix, customer] : wishes) {
    while (!space.contains(prefix)) --space.length;
  }
  return space.network();
}

Json customers_view(const Wishes& wishes) {
  Json customers = Json::array();
  for (const auto& [family, of_family] : wishes) {
    for (const auto& [prefix, customer] : of_family) {
      customers.push_back({{"name", customer->name},
                           {"tenant", customer->tenant_or_name()},
                           {"public_prefixes", {to_string(prefix)}}});
    }
  }
  return customers;
}

std::string text_in(const Json& object, const char* key) {
  const auto found = object.find(key);
  return found != object.end() && found->is_string() ? found->get<std::string>() : "";
}

}  // namespace

std::optional<PublicClaims::Verdict> PublicClaims::check(const config::Document& document,
                                                         const Request& request, Time arrived_at) {
  surveys_.remove_if([&](const auto& survey) { return survey->began_at + kKeptFor < cell_.now(); });
  bool is_complete = true;
  const Wishes all = new_prefixes(document, cell_);
  for (const auto& [family, wishes] : all) {
    const Survey& survey = survey_of(space_of(wishes), arrived_at);
    if (survey.open_questions > 0 && cell_.now() < survey.began_at + kLongestSurvey) {
      is_complete = false;
      continue;
    }
    for (const auto& [prefix, customer] : wishes) {
      if (const Result<> free = judge(survey, prefix, *customer); !free)
        return Verdict(conflict(free.error().message));
    }
  }
  if (!is_complete) return std::nullopt;
  const config::Site* site = document.site ? &*document.site : cell_.site.get();
  if (all.empty() || !has_backbone(site)) return Verdict(Ok{});
  return require_word(*site, customers_view(all), request);
}

PublicClaims::Verdict PublicClaims::require_word(const config::Site& site, Json customers,
                                                 const Request& request) {
  const auto argument = [&](const char* key) {
    return request.query.contains(key) ? request.query.at(key) : "";
  };
  const std::string word = argument("compared");
  const auto reserved = reservations_.find(parse_ticket(word).value_or(Ticket{}));
  if (word == "true" || (reserved != reservations_.end() && reserved->second.customers == customers))
    return Ok{};

  const std::string prefix = customers.front().at("public_prefixes").front();
  Json details{{"customers", customers}, {"joined_borders", Json::array()}};
  for (const config::BorderPeer& peer : site.borders->peers) {
    if (peer.role == config::PeerRole::site) details["joined_borders"].push_back(to_string(peer.address));
  }
  if (argument("dry_run") != "true") {
    if (reservations_.size() > kMostOldReservations) end_old_reservations();
    ++last_id_.number;
    reservations_[last_id_] = {std::move(customers), cell_.now() + kReservationListedFor};
    details["reservation"] = to_string(last_id_);
  }
  return uncompared(
      fmt::format("this site cannot tell that no other has {}, as a holder that is down claims nothing; use "
                  "`perch`, or compare with each other site's /v1/identities and add compared={}",
                  prefix, details.value("reservation", "true")),
      details);
}

void PublicClaims::end_old_reservations() {
  std::erase_if(reservations_, [&](const auto& entry) { return entry.second.listed_until <= cell_.now(); });
}

Json PublicClaims::list_reservations() {
  end_old_reservations();
  Json all = Json::array();
  for (const auto& [id, reservation] : reservations_)
    all.insert(all.end(), reservation.customers.begin(), reservation.customers.end());
  return all;
}

const PublicClaims::Survey& PublicClaims::survey_of(const Prefix& space, Time since) {
  for (const auto& survey : surveys_) {
    if (survey->began_at >= since && survey->space.contains(space)) return *survey;
  }
  const auto& survey = surveys_.emplace_back(std::make_shared<Survey>(Survey{space, cell_.now()}));
  for (const auto& [name, id] : cell_.border_ids) ask(survey, id, "");
  return *survey;
}

void PublicClaims::ask(const std::shared_ptr<Survey>& survey, CustomerId border, const std::string& after) {
  Json arguments{{"prefix", to_string(survey->space)}, {"limit", kRowsInAPage}};
  if (!after.empty()) arguments["after"] = after;
  ++survey->open_questions;
  queries_.ask_for_leader(
      border, "claims", to_text(arguments), [this, survey, border](const Response& answer) {
        --survey->open_questions;
        if (answer.status != 200) return;  // as when the leader is being destroyed
        const Json page = Json::parse(answer.body, nullptr, /*allow_exceptions=*/false);
        if (!page.contains("claims")) return;
        for (const Json& row : page.at("claims")) {
          const auto prefix = Prefix::parse(text_in(row, "prefix"));
          const auto next_hop = IpAddress::parse(text_in(row, "next_hop"));
          // A reflector sends each border the other's routes. The catalog judges this site's own.
          if (prefix && next_hop && cell_.site && !cell_.site->core.sandbox_addresses.contains(*next_hop))
            survey->claims.emplace(*prefix, Claim{text_in(row, "holder"), to_string(*next_hop)});
        }
        const std::string next = text_in(page, "next");
        if (!next.empty() && cell_.now() < survey->began_at + kLongestSurvey) ask(survey, border, next);
      });
}

Result<> PublicClaims::judge(const Survey& survey, const Prefix& prefix, const config::Customer& customer) {
  const std::string own = config::to_string(bgp::holder_mark(customer.tenant_or_name()));
  // In their order, a prefix is followed by all that it covers.
  for (int length = 0; length <= prefix.length; ++length) {
    const Prefix around = Prefix{prefix.address, static_cast<uint8_t>(length)}.network();
    for (auto each = survey.claims.lower_bound(around); each != survey.claims.end(); ++each) {
      const auto& [claimed, claim] = *each;
      if (length < prefix.length ? claimed != around : !prefix.contains(claimed)) break;
      if (claim.holder == own) continue;
      return fail(
          "{}, of the public_prefixes of {}, overlaps {}, which another tenant claims in another site, "
          "from {}",
          prefix, config::abridged(customer.name), claimed, claim.next_hop);
    }
  }
  return Ok{};
}

}  // namespace perch::controller
