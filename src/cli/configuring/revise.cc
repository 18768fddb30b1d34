// Commands that make revisions of the config, compare them and go back to them.

#include <random>
#include <thread>

#include <fmt/ranges.h>

#include "cli/access/secret_file.h"
#include "cli/commands.h"
#include "cli/configuring/bfd_warning.h"
#include "cli/configuring/common_base.h"
#include "cli/configuring/delivery.h"
#include "cli/configuring/first_names.h"
#include "cli/configuring/in_effect.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "cli/sites/fleet.h"

namespace perch::cli {
namespace {

constexpr std::array kOutcomes{"created", "changed", "deleted"};

void print_diff(const Json& changes) {
  for (const Json& change : changes) {
    fmt::print("{} {}\n", text_at(change, "kind"), text_at(change, "name"));
    for (const Json& difference : change.at("differences")) {
      for (const auto& [side, sign] : {std::pair("before", '-'), std::pair("after", '+')}) {
        if (!difference.contains(side)) continue;
        const Json& value = difference.at(side);
        fmt::print("{} {}: {}\n", sign, text_at(difference, "path"),
                   value.is_string() ? value.get<std::string>() : value.dump());
      }
    }
    fmt::print("\n");
  }
}

void print_outcome(const Json& answer, bool dry_run, std::string_view label = {}) {
  print_diff(answer.value("diff", Json::array()));
  const char* would = dry_run ? "would be " : "";
  if (const std::string site = answer.at("site"); site != "unchanged") fmt::print("site {}{}\n", would, site);
  for (const Json& name : answer.value("renamed", Json::array()))
    fmt::print("tenant {} {}renamed {}\n", text_at(name, "from"), would, text_at(name, "to"));
  for (const char* outcome : kOutcomes) {
    for (const std::string name : answer.value(outcome, Json::array()))
      fmt::print("customer {} {}{}\n", name, would, outcome);
  }
  for (const std::string name : answer.value("lost_tokens", Json::array()))
    fmt::print("tokens of {} {}revoked, as it keeps none of its circuits\n", name, would);
  const size_t deleted = answer.value("deleted", Json::array()).size();
  fmt::print("{}{} created, {} changed, {}{} unchanged; {}\n", label, answer.at("created").size(),
             answer.at("changed").size(), deleted == 0 ? "" : fmt::format("{} deleted, ", deleted),
             text_at(answer, "unchanged"),
             dry_run ? "nothing was stored" : "stored as of revision " + text_at(answer, "revision"));
}

// The id lets the site tell a retry of this request from a new one.
Json submit(Client& client, const Arguments& arguments, const std::string& path, const std::string& body,
            Query query) {
  std::random_device random;
  query["request_id"] = fmt::format("{:08x}{:08x}", random(), random());
  if (!arguments.comment.empty()) query["comment"] = arguments.comment;
  if (arguments.keep_tokens) query["keep_tokens"] = "true";
  if (arguments.confirm_within_s != 0)
    query["confirm_within_s"] = fmt::format("{:.0f}", arguments.confirm_within_s);
  constexpr int kMostComparisons = 30;
  for (int comparisons = 0; comparisons < kMostComparisons; ++comparisons) {
    try {
      return client.post(path, body, arguments.dry_run, query);
    } catch (const Failure& failure) {
      if (failure.code != "uncompared") throw;
      query["compared"] = arguments.unchecked ? "true"
                                              : compare_public_prefixes(arguments.api, client.site().name,
                                                                        Json::parse(failure.details));
    }
  }
  give_up(Cause::failed,
          "another tenant keeps asking for these public prefixes in another site; nothing was changed");
}

// A restore brings back the backup's trials. Its answer tells only of one that has become its own revision.
void add_other_trials(Client& client, Json& answer) {
  try {
    const Json history = client.get("/v1/history");
    for (const Json& revision : history.at("revisions")) {
      if (revision.value("confirmation", "") == "awaited" && revision.at("revision") < answer.at("revision"))
        answer["trials"].push_back(revision.at("revision"));
    }
  } catch (const Failure& failure) {
    fmt::print(stderr,
               "the backup is restored; see `perch history` for changes that await confirmation: {}\n",
               failure.message);
  }
}

// A site names only the first fault. The rest of the file is tried without that customer, and so on.
[[noreturn]] void refuse_with_all_faults(Client& client, const std::string& path, ConfigFile file,
                                         Query query, const Failure& first) {
  constexpr size_t kMostFaults = 20;
  query["compared"] = "true";
  std::vector<std::string> faults{file.locate(first.path, first.message)};
  for (std::string at = first.path; !file.document.backup && file.leave_out_customer_at(at);) {
    if (faults.size() == kMostFaults) {
      faults.emplace_back("and perhaps more");
      break;
    }
    try {
      client.post(path, file.body(), /*dry_run=*/true, query);
      break;
    } catch (const Failure& next) {
      if (next.cause != Cause::bad_input || !next.path.starts_with("customers[")) break;
      faults.push_back(file.locate(at = next.path, next.message));
    }
  }
  refuse_all(faults);
}

Json submit_file(Client& client, const Arguments& arguments, const std::string& path, const ConfigFile& file,
                 Query query) {
  if (!file.renamings.empty()) query["first_names"] = first_names_argument(file.renamings);
  try {
    Json answer = submit(client, arguments, path, file.body(), query);
    if (file.document.backup && !arguments.dry_run) add_other_trials(client, answer);
    return answer;
  } catch (const Failure& failure) {
    if (failure.cause != Cause::bad_input || failure.path == "comment" || failure.details.empty()) throw;
    refuse_with_all_faults(client, path, file, std::move(query), failure);
  }
}

void print_answer(const Arguments& arguments, const Json& answer, const std::string& site_option,
                  std::string_view label = {}) {
  print_outcome(answer, arguments.dry_run, label);
  for (const uint64_t trial : answer.value("trials", Json::array())) {
    fmt::print(
        "the backup's revision {0} was on trial, and is rolled back unless you run: perch {1}confirm {0}\n",
        trial, site_option);
  }
  if (answer.value("confirmation", "") != "awaited") return;
  const std::string threat = arguments.confirm_within_s == 0
                                 ? "the backup's latest change was on trial, and is rolled back"
                                 : "it is rolled back in " + format_duration(arguments.confirm_within_s);
  fmt::print("{} unless you run: perch {}confirm {}\n", threat, site_option, text_at(answer, "revision"));
}

// A rollback has no `document`. Like a prune, it speaks of every customer, also of those that an earlier try
// has changed or deleted.
void wait_if_asked(Client& client, const Arguments& arguments, const Json& answer,
                   const config::Document* document) {
  if (!arguments.wait) return;
  std::set<std::string> names = answer.at("changed");
  names.merge(answer.at("created").get<std::set<std::string>>());
  if (document) {
    for (const config::Customer& customer : document->customers) names.insert(customer.name);
  }
  const bool all = !document || arguments.prune || document->site || answer.at("site") != "unchanged";
  wait_until_in_effect(client, {names, all, answer.value("deleted", std::set<std::string>())},
                       answer.at("revision"), arguments.timeout_s);
  // A later revision counts as this one, and may be its rollback.
  if (answer.contains("confirmation") &&
      client.get("/v1/history/" + text_at(answer, "revision")).at("confirmation") == "rolled_back") {
    give_up(Cause::failed, "revision {} was rolled back meanwhile", text_at(answer, "revision"));
  }
  if (!arguments.json) fmt::print("in effect\n");
}

void report(Client& client, const Arguments& arguments, const Json& answer,
            const config::Document* document) {
  arguments.json ? print_change(arguments, answer)
                 : print_answer(arguments, answer, site_option(arguments.api), site_label(arguments.api));
  wait_if_asked(client, arguments, answer, document);
}

void rehearse(Arguments arguments, std::vector<Delivery>& deliveries, const char* path, const Query& query) {
  arguments.dry_run = true;
  for (auto& [file, client] : deliveries) submit_file(client, arguments, path, file, query);
}

// These await no confirmation: an extranet joins nobody to a customer that has left it.
void store_extranets(Arguments arguments, std::vector<Delivery>& others) {
  arguments.confirm_within_s = 0;
  for (auto& [file, client] : others) {
    submit_file(client, arguments, "/v1/apply", file, {});
    for (const config::Customer& customer : file.document.customers) {
      fmt::print(stderr, "{}/{} {} the shared targets in vpn.extranet_targets\n", client.site().name,
                 customer.name, arguments.dry_run ? "would list" : "now lists");
    }
  }
}

// Sites share no transaction, so each file is checked before any is stored.
void deliver_to_fleet(const Arguments& arguments, std::vector<Delivery>& deliveries, const char* path,
                      const Query& query) {
  if (deliveries.size() > 1 && !arguments.dry_run) rehearse(arguments, deliveries, path, query);
  Json answers = Json::object();
  for (auto& [file, client] : deliveries) {
    const std::string& site = client.site().name;
    if (!arguments.json) fmt::print("{} to {}\n", file.name, site);
    try {
      answers[site] = submit_file(client, arguments, path, file, query);
    } catch (const Failure& failure) {
      if (answers.empty() || arguments.dry_run) throw;
      if (arguments.json) print_json({{"sites", answers}});
      give_up(failure.cause == Cause::outcome_unknown ? failure.cause : Cause::failed,
              "{}: {}\nThe files before {} are stored, and those after it are not.", site, failure.message,
              file.name);
    }
    if (!arguments.json) print_answer(arguments, answers[site], fmt::format("--site {} ", site));
  }
  if (arguments.json) print_json({{"sites", answers}});
  for (auto& [file, client] : deliveries)
    wait_if_asked(client, arguments, answers[client.site().name], &file.document);
}

void remove_pairs_beyond(Client& client, const Arguments& arguments, config::PairNumber pairs) {
  const auto is_idle = [&](const Json& border) {
    return border.at("pair") <= pairs || border.value("clients", 1) == 0;
  };
  const auto are_idle = [&] { return std::ranges::all_of(client.get("/v1/borders").at("borders"), is_idle); };
  if (!Progress(arguments.timeout_s).wait(are_idle)) give_up(Cause::failed, "they still have clients");
  const Json stored = client.get("/v1/site");
  Json site = stored.at("config");
  site["borders"]["pairs"] = pairs;
  Json& addresses = site["borders"]["addresses"];
  while (addresses.size() > pairs * config::kBorderIds.size()) addresses.erase(addresses.size() - 1);
  const Json answer = submit(client, {.comment = "the pairs of borders that the backup lacks"}, "/v1/apply",
                             Json{{"based_on", stored.at("revision")}, {"site", site}}.dump(), {});
  fmt::print(stderr, "they are removed as of revision {}\n", text_at(answer, "revision"));
}

// A restore to a blank site keeps the pairs of borders that run, so that their customers lose no routes. It
// has succeeded whether or not they can be removed.
void remove_kept_pairs(const Arguments& arguments, Delivery& delivery) {
  const config::Document& document = delivery.file.document;
  if (arguments.dry_run || !document.backup || !document.site || !document.site->borders) return;
  const config::PairNumber pairs = document.site->borders->pair_count();
  try {
    if (delivery.client.get("/v1/site").value("/config/borders/pairs"_json_pointer, 1U) <= pairs) return;
    std::fflush(stdout);
    fmt::print(stderr, "the pairs of borders that the backup lacks run on until their customers have left\n");
    remove_pairs_beyond(delivery.client, arguments, pairs);
  } catch (const Failure& failure) {
    fmt::print(stderr,
               "the backup is restored, but site.borders.pairs may have yet to be lowered to {}: {}\n", pairs,
               failure.message);
  }
}

void deliver(const Arguments& arguments, const std::vector<std::string>& files, const char* path,
             const Query& query) {
  std::vector<Delivery> deliveries = address(arguments, files);
  for (Delivery& delivery : deliveries) choose_common_base(arguments, delivery);
  if (std::vector<Delivery> others = check_against_fleet(arguments, deliveries); !others.empty()) {
    rehearse(arguments, deliveries, path, query);
    store_extranets(arguments, others);
  }
  for (const Delivery& delivery : deliveries) warn_of_fast_bfd(delivery.file);
  if (is_fleet(arguments.api)) {
    deliver_to_fleet(arguments, deliveries, path, query);
  } else {
    auto& [file, client] = deliveries.front();
    report(client, arguments, submit_file(client, arguments, path, file, query), &file.document);
  }
  for (Delivery& delivery : deliveries) remove_kept_pairs(arguments, delivery);
}

Query with_prune(const Arguments& arguments, Query query) {
  if (arguments.prune) query["prune"] = "true";
  return query;
}

std::string summary_of(const Json& revision) {
  std::vector<std::string> parts;
  if (revision.at("site") != "unchanged") parts.push_back("site " + text_at(revision, "site"));
  for (const char* outcome : kOutcomes) {
    if (revision.at(outcome) != 0) parts.push_back(fmt::format("{} {}", text_at(revision, outcome), outcome));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

// Where `perch rollback` goes if it is given no number. If the latest revision is a rollback, that may be an
// earlier try of this one, or the leader's at the end of a trial.
uint64_t before_latest(const Json& revisions, const std::string& caller, const std::string& site_option) {
  const Json& latest = revisions.back();
  const uint64_t before = latest.at("revision").get<uint64_t>() - 1;
  if (latest.at("action") == "rollback" && latest.value("confirmation", "") != "awaited") {
    give_up(
        Cause::failed,
        "the latest revision, {} by {}, is already a rollback ({}); to bring back what it undid, run: perch "
        "{}rollback {}",
        before + 1, text_at(latest, "author"), text_at(latest, "comment"), site_option, before);
  }
  if (latest.at("author") != caller) {
    give_up(Cause::failed,
            "the latest revision, {0}, is by {1} ({2}), and nothing was changed; see `perch {3}history {0}`, "
            "and to "
            "undo it all the same, run: perch {3}rollback {4}\nTo undo a change of your own, give --customer "
            "or --only.",
            before + 1, text_at(latest, "author"), summary_of(latest), site_option, before);
  }
  return before;
}

// Whose the new name is in the other sites, if anybody's.
std::optional<std::string> find_first_name(const Arguments& arguments, const std::string& site) {
  const std::optional<Target> fleet = whole_fleet(arguments.api);
  if (!fleet || arguments.unchecked) return std::nullopt;
  const Answers answers = get_each(*fleet, "/v1/identities");
  const Identities all(answers.given.begin(), answers.given.end());
  if (all.contains(site) && !all.at(site).contains("tenant_names")) return std::nullopt;  // it runs 0.3.0
  if (!answers.missing.empty()) {
    give_up(Cause::refused,
            "the new name cannot be compared with every site's, and nothing was changed; --unchecked goes "
            "ahead{}",
            answers.excuses());
  }
  if (const auto other = find_site_that_misses_merger(arguments.name, arguments.new_name, site, all)) {
    give_up(Cause::failed,
            "{1} is another tenant's name, so the two would merge, but a `with` or `tenants` in {2} has {0} "
            "and not {1}; "
            "have it name both first, or give --unchecked",
            arguments.name, arguments.new_name, *other);
  }
  return first_name_elsewhere(arguments.new_name, site, all);
}

void roll_back_a_part(Client& client, Arguments arguments) {
  Json request = arguments.only_revision ? Json{{"only", *arguments.only_revision}}
                                         : Json{{"customer", arguments.customer}};
  if (arguments.revision) request["to"] = *arguments.revision;
  if (arguments.comment.empty()) {
    arguments.comment = arguments.only_revision ? fmt::format("of revision {}", *arguments.only_revision)
                        : arguments.revision
                            ? fmt::format("of {} to revision {}", arguments.customer, *arguments.revision)
                            : "of the last change of " + arguments.customer;
  }
  const config::Document nothing_else;
  try {
    const Query query = arguments.dry_run ? Query{{"diff", "true"}} : Query{};
    report(client, arguments, submit(client, arguments, "/v1/rollback", request.dump(), query),
           &nothing_else);
  } catch (const Failure& failure) {
    if (!failure.message.ends_with("unknown key")) throw;
    give_up(Cause::failed,
            "the site's leader is of a release that rolls back only the whole site; nothing was changed");
  }
}

void wait_until_former_pairs_are_left(Client& client, double timeout_s) {
  const auto until = std::chrono::steady_clock::now() + std::chrono::duration<double>(timeout_s);
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(500))) {
    const Json pairs = client.get("/v1/borders").value("pairs", Json::array());
    const auto held =
        std::ranges::find_if(pairs, [](const Json& pair) { return !pair.at("leaving").empty(); });
    if (held == pairs.end()) return;
    if (std::chrono::steady_clock::now() < until) continue;
    give_up(
        Cause::failed,
        "customer {0} has yet to leave pair {1}, and uses both until the new one has all its routes; compare "
        "the borders in `perch show peers {0}`",
        held->at("leaving").front().get<std::string>(), text_at(*held, "pair"));
  }
}

}  // namespace

void apply(const Arguments& arguments) {
  deliver(arguments, arguments.files, "/v1/apply",
          with_prune(arguments, arguments.force ? Query{{"force", "true"}} : Query{}));
}

void diff(const Arguments& arguments) {
  std::vector<Delivery> deliveries = address(arguments, arguments.files);
  if (deliveries.size() > 1)
    give_up(Cause::bad_input, "these files are for several sites; compare one at a time");
  auto& [file, client] = deliveries.front();
  // It is also how to see what a conflict is about, so it shows what --force would do.
  const Json answer = submit_file(client, {.dry_run = true}, "/v1/apply", file,
                                  with_prune(arguments, {{"diff", "true"}, {"force", "true"}}));
  if (arguments.json) return print_json(answer);
  print_diff(answer.at("diff"));
  fmt::print(stderr, "{} from revision {}\n", answer.at("diff").empty() ? "no difference" : "differs",
             text_at(answer, "revision"));
}

void history(const Arguments& arguments) {
  Client client(arguments.api);
  if (!arguments.customer.empty() && is_led_by_release_0_2(client))
    give_up(Cause::failed,
            "the site's leader is of a release that lists only all revisions; leave out --customer");
  const Json answer =
      client.get(arguments.revision ? fmt::format("/v1/history/{}", *arguments.revision) : "/v1/history",
                 arguments.customer.empty() ? Query{} : Query{{"customer", arguments.customer}});
  if (arguments.json) return print_json(answer);
  if (!arguments.revision) {
    return Table({{"REVISION", "revision"},
                  {"TIME", "time"},
                  {"AUTHOR", "author"},
                  {"ACTION", "action"},
                  {"CHANGES", summary_of},
                  {"CONFIRMATION", "confirmation"},
                  {"COMMENT", "comment"}})
        .print(answer.at("revisions"));
  }
  fmt::print("# revision {}: {} by {} at {}\n", text_at(answer, "revision"), text_at(answer, "action"),
             text_at(answer, "author"), text_at(answer, "time"));
  if (answer.at("comment") != "") fmt::print("# {}\n", text_at(answer, "comment"));
  if (!answer.contains("diff")) fmt::print("# what it replaced is no longer kept\n");
  answer.contains("diff") ? print_diff(answer.at("diff")) : print_outcome(answer, false);
}

void rollback(const Arguments& arguments) {
  Client client(arguments.api);
  if (arguments.only_revision || !arguments.customer.empty()) return roll_back_a_part(client, arguments);
  const Json history = client.get("/v1/history");
  if (history.at("revisions").empty()) give_up(Cause::failed, "nothing has been stored yet");
  const uint64_t to = arguments.revision
                          ? *arguments.revision
                          : before_latest(history.at("revisions"), text_at(client.get("/v1/whoami"), "name"),
                                          site_option(arguments.api));
  Arguments noted = arguments;
  if (noted.comment.empty()) noted.comment = fmt::format("to revision {}", to);
  const Query query = arguments.dry_run ? Query{{"diff", "true"}} : Query{};
  const Json request{{"to", to}, {"based_on", history.at("revision")}};
  report(client, arguments, submit(client, noted, "/v1/rollback", request.dump(), query), nullptr);
}

void rename_tenant(const Arguments& arguments) {
  if (!security::is_name(arguments.name)) give_up(Cause::bad_input, "a tenant is {}", security::kNameRule);
  Client client(arguments.api);
  Arguments noted = arguments;
  if (noted.comment.empty()) noted.comment = fmt::format("{} to {}", arguments.name, arguments.new_name);
  Query query = arguments.dry_run ? Query{{"diff", "true"}} : Query{};
  if (const auto first = find_first_name(arguments, client.site().name))
    query["first_names"] = first_names_argument({{*first, arguments.new_name}});
  const std::string path = fmt::format("/v1/tenants/{}/rename", arguments.name);
  const config::Document nothing_else;
  report(client, arguments, submit(client, noted, path, Json{{"to", arguments.new_name}}.dump(), query),
         &nothing_else);
}

void spread(const Arguments& arguments) {
  Client client(arguments.api);
  const Json request = arguments.pairs ? Json{{"pairs", *arguments.pairs}} : Json::object();
  const auto take_step = [&](Query query) {
    return submit(client, arguments, "/v1/borders/spread", request.dump(), std::move(query));
  };
  if (arguments.dry_run) return report(client, arguments, take_step({{"diff", "true"}}), nullptr);
  Json steps = Json::array();
  while (true) {
    wait_until_former_pairs_are_left(client, arguments.timeout_s);
    const Json step = take_step({});
    const std::set<std::string> moved = step.at("changed");
    if (moved.empty()) break;
    steps.push_back(step);
    if (!arguments.json) {
      fmt::print("{}revision {} moves {} {}\n", site_label(arguments.api), text_at(step, "revision"),
                 moved.size(), moved.size() == 1 ? "customer" : "customers");
      std::fflush(stdout);
    }
    wait_until_in_effect(client, {moved}, step.at("revision"), arguments.timeout_s);
  }
  print_change(arguments, {{"steps", steps}}, "the customers are spread");
}

void confirm(const Arguments& arguments) {
  Json request = arguments.revision ? Json{{"revision", *arguments.revision}} : Json::object();
  if (!arguments.customer.empty()) request["customer"] = arguments.customer;
  const Json answer = Client(arguments.api).post("/v1/confirm", request.dump());
  print_change(arguments, answer, fmt::format("revision {} is confirmed", text_at(answer, "revision")));
}

void backup(const Arguments& arguments) {
  if (arguments.file == "-") give_up(Cause::bad_input, "a backup holds secrets, so it goes only to a file");
  const Json document = Client(arguments.api).get("/v1/backup");
  create_private_file(arguments.file, document.dump() + "\n");
  const size_t customers = document.value("customers", Json::array()).size();
  if (arguments.json)
    return print_json(
        {{"file", arguments.file}, {"revision", document.at("based_on")}, {"customers", customers}});
  fmt::print("site {} and {} customers, as of revision {}, are in {}; it holds their passwords\n",
             text_at(document, "site/name"), customers, text_at(document, "based_on"), arguments.file);
}

void restore(const Arguments& arguments) {
  deliver(arguments, {arguments.file}, "/v1/restore",
          arguments.replace ? Query{{"replace", "true"}} : Query{});
}

}  // namespace perch::cli
