#include "controller/api/receipts.h"

#include <absl/strings/str_split.h>
#include <xxhash.h>

#include "config/text.h"
#include "controller/api/handlers.h"

namespace perch::controller {
namespace {

// A rollback, a restore and a confirmation may concern any config, so they cross every other change of it.
constexpr char kAllConfig[] = "the whole config";
constexpr char kSomeConfig[] = "the config";

std::string_view crossed_by(std::string_view subject) {
  return subject == kAllConfig ? kSomeConfig : subject == kSomeConfig ? kAllConfig : subject;
}

Subjects subjects_of(const config::Document& document) {
  Subjects subjects{kSomeConfig};
  if (document.site) subjects.emplace_back("the site");
  for (const config::Customer& customer : document.customers) subjects.push_back("customer " + customer.name);
  return subjects;
}

// From a body that may be anything: its handler has not seen it yet.
Subjects named_in(const Request& request, const char* key, const std::string& kind) {
  const auto body = object_in(request);
  std::set<std::string> subjects;  // each once, or a few requests could push out all other receipts
  for (const Json& name : body ? body->value(key, Json()) : Json()) {
    if (name.is_string()) subjects.insert(kind + " " + name.get<std::string>());
  }
  return {subjects.begin(), subjects.end()};
}

std::string outline_of(const Request& request) {
  return fmt::format("{} {} {}", request.method, request.path, request.body.size());
}

// A stored answer carries its request's digest under this key, which is removed before it is given again.
constexpr char kDigestKey[] = "request_digest";

std::string digest_of(const Request& request) {
  uint64_t digest = XXH3_64bits(request.body.data(), request.body.size());
  for (const auto& [key, value] : request.query) {
    if (key == "ticket") continue;
    for (const std::string* text : {&key, &value})
      digest = XXH3_64bits_withSeed(text->data(), text->size(), digest);
  }
  return fmt::format("{:x}", digest);
}

std::string with_digest(const std::string& answer, const Request& request) {
  Json json = Json::parse(answer, nullptr, false);
  if (!json.is_object()) return answer;
  json[kDigestKey] = digest_of(request);
  return to_text(json);
}

// Nothing if it was the answer to another request.
std::optional<std::string> answer_for(const ReceiptRecord& receipt, const Request& request) {
  if (receipt.request != outline_of(request) || receipt.subjects != subjects_of(request)) return std::nullopt;
  Json json = Json::parse(receipt.answer, nullptr, false);
  if (!json.contains(kDigestKey)) return receipt.answer;
  if (json[kDigestKey] != digest_of(request)) return std::nullopt;
  json.erase(kDigestKey);
  return to_text(json);
}

size_t size_of(const ReceiptRecord& receipt) {
  size_t bytes = receipt.request.size() + receipt.answer.size();
  for (const std::string& subject : receipt.subjects) bytes += subject.size();
  return bytes;
}

}  // namespace

std::string to_string(Ticket ticket) { return fmt::format("{}.{}", ticket.generation, ticket.number); }

std::optional<Ticket> parse_ticket(std::string_view text) {
  const size_t dot = text.find('.');
  if (dot == std::string_view::npos) return std::nullopt;
  const auto generation = config::parse_number(text.substr(0, dot), UINT64_MAX);
  const auto number = config::parse_number(text.substr(dot + 1), UINT64_MAX);
  return generation && number ? std::optional(Ticket{*generation, *number}) : std::nullopt;
}

Subjects subjects_of(const Request& request) {
  std::vector<std::string> parts = absl::StrSplit(request.path, '/');
  parts.resize(5);  // "", "v1", and up to three more
  const std::string& kind = parts[2];
  const std::string& name = parts[3];
  const std::string& verb = parts[4];
  if (kind == "apply") return request.parsed->document ? subjects_of(*request.parsed->document) : Subjects{};
  if (kind == "rollback" || kind == "restore" || kind == "confirm") return {kAllConfig, kSomeConfig};
  if (kind == "site") return {kSomeConfig, "the site"};
  if (kind == "customers" && (verb.empty() || verb == "disable" || verb == "enable"))
    return {kSomeConfig, "customer " + name};
  if (kind == "customers" && verb == "clear") return named_in(request, "peer", name + "'s peer");
  if (kind == "customers") return {fmt::format("the {} of {}", verb, name)};
  if (kind == "nodes") return {"node " + name};
  if (kind == "tokens") return name.empty() ? named_in(request, "name", "token") : Subjects{"token " + name};
  if (kind == "patch") return {"the patch"};
  return named_in(request, "nodes", "node");
}

// The receipts of an earlier era may have been lost with its writes, so its tickets are void.
Receipts::Receipts(Ledger& ledger, uint64_t generation, const Stored& stored)
    : ledger_(ledger),
      issued_{generation},
      forgotten_(std::max(stored.forgotten_ticket, Ticket{generation - generation % kGenerationsPerEra})) {
  for (const ReceiptRecord& receipt : stored.receipts) remember(receipt);
}

std::optional<Response> Receipts::check(Ticket ticket, const Request& request) const {
  if (ticket.generation > issued_.generation) return refused("the ticket is a later leader's; try again");
  if (ticket > issued_) return invalid({"ticket", "has not been given out"});
  if (const auto found = kept_.find({ticket, request.caller.name}); found != kept_.end()) {
    if (auto answer = answer_for(found->second, request)) return Response{.body = *std::move(answer)};
    return invalid({"ticket", "has been used for another change"});
  }
  if (ticket <= forgotten_) return overtaken("this request is too old to tell what has come after it");
  for (const std::string& subject : subjects_of(request)) {
    const auto found = latest_.find(crossed_by(subject));
    if (found != latest_.end() && found->second > ticket)
      return overtaken(fmt::format("a later request has dealt with {}", subject));
  }
  return std::nullopt;
}

void Receipts::add(Ticket ticket, const Request& request, const Response& response) {
  ReceiptRecord receipt{ticket, request.caller.name, outline_of(request), subjects_of(request)};
  receipt.answer = with_digest(response.render ? response.brief() : response.body, request);
  ledger_.put(keys::receipt(receipt.ticket, receipt.by), receipt);
  remember(std::move(receipt));
  while (kept_.size() > kMaxKept || (kept_.size() > 1 && bytes_ > kMaxBytes)) forget_oldest();
}

void Receipts::remember(ReceiptRecord receipt) {
  for (const std::string& subject : receipt.subjects)
    latest_[subject] = std::max(latest_[subject], receipt.ticket);
  bytes_ += size_of(receipt);
  std::pair key{receipt.ticket, receipt.by};
  kept_.emplace(std::move(key), std::move(receipt));
}

void Receipts::forget_oldest() {
  const ReceiptRecord oldest = std::move(kept_.extract(kept_.begin()).mapped());
  bytes_ -= size_of(oldest);
  for (const std::string& subject : oldest.subjects) {
    if (const auto found = latest_.find(subject); found != latest_.end() && found->second == oldest.ticket)
      latest_.erase(found);
  }
  // In this order, in case the two fall into different transactions.
  ledger_.put(keys::kForgottenTicket, forgotten_ = std::max(forgotten_, oldest.ticket));
  ledger_.erase(keys::receipt(oldest.ticket, oldest.by));
}

}  // namespace perch::controller
