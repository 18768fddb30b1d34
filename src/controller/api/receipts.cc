#include "controller/api/receipts.h"

#include <xxhash.h>

#include "config/text.h"
#include "controller/api/responses.h"

namespace perch::controller {
namespace {

std::string outline_of(const Request& request) {
  return fmt::format("{} {} {}", request.method, request.path, request.body.size());
}

// A stored answer carries its request's digest under this key, which is removed before it is given again.
constexpr char kDigestKey[] = "request_digest";

std::string with_digest(const std::string& answer, const Request& request) {
  Json json = Json::parse(answer, nullptr, false);
  if (!json.is_object()) return answer;
  json[kDigestKey] = digest_of(request);
  return to_text(json);
}

// Nothing if it was the answer to another request.
std::optional<std::string> answer_for(const ReceiptRecord& receipt, const Request& request) {
  if (receipt.request != outline_of(request)) return std::nullopt;
  Json json = Json::parse(receipt.answer, nullptr, false);
  if (!json.contains(kDigestKey))
    return receipt.subjects == scope_of(request).listed ? std::optional(receipt.answer) : std::nullopt;
  if (json[kDigestKey] != digest_of(request)) return std::nullopt;
  json.erase(kDigestKey);
  return to_text(json);
}

size_t size_of(const ReceiptRecord& receipt) {
  size_t bytes = receipt.request.size() + receipt.answer.size();
  for (const Subjects* subjects : {&receipt.subjects, &receipt.further_subjects}) {
    for (const std::string& subject : *subjects) bytes += subject.size();
  }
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

std::string digest_of(const Request& request, std::initializer_list<std::string_view> ignored) {
  uint64_t digest = XXH3_64bits(request.body.data(), request.body.size());
  for (const auto& [key, value] : request.query) {
    if (std::ranges::count(ignored, key) != 0) continue;
    for (const std::string* text : {&key, &value})
      digest = XXH3_64bits_withSeed(text->data(), text->size(), digest);
  }
  return fmt::format("{:x}", digest);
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
  const Scope scope = scope_of(request);
  const Subjects always{kEverything};
  for (const Subjects* subjects : {&scope.named, &scope.crossed_by, &always}) {
    if (const Result<> in_order = check_order(ticket, *subjects); !in_order)
      return overtaken(in_order.error().message);
  }
  if (scope.named == always && !kept_.empty() && kept_.rbegin()->second.ticket > ticket)
    return overtaken("a later request may have dealt with the same thing");
  return std::nullopt;
}

Result<> Receipts::check_order(Ticket ticket, const Subjects& subjects) const {
  for (const std::string& subject : subjects) {
    if (const auto found = latest_.find(subject); found != latest_.end() && found->second > ticket)
      return fail("a later request has dealt with {}", subject);
  }
  return Ok{};
}

void Receipts::add(Ticket ticket, const Request& request, const Response& response, bool changed_config,
                   const Subjects& found) {
  ReceiptRecord receipt{ticket, request.caller.name, outline_of(request)};
  Scope scope = scope_of(request);
  scope.noted.insert(scope.noted.end(), found.begin(), found.end());
  scope.write_to(receipt, changed_config);
  receipt.answer = with_digest(response.render ? response.brief() : response.body, request);
  ledger_.put(keys::receipt(receipt.ticket, receipt.by), receipt);
  remember(std::move(receipt));
  while (kept_.size() > kMaxKept || (kept_.size() > 1 && bytes_ > kMaxBytes)) forget_oldest();
}

void Receipts::remember(ReceiptRecord receipt) {
  for (const std::string& subject : overtaking_subjects(receipt))
    latest_[subject] = std::max(latest_[subject], receipt.ticket);
  bytes_ += size_of(receipt);
  std::pair key{receipt.ticket, receipt.by};
  kept_.emplace(std::move(key), std::move(receipt));
}

void Receipts::forget_oldest() {
  const ReceiptRecord oldest = std::move(kept_.extract(kept_.begin()).mapped());
  bytes_ -= size_of(oldest);
  for (const std::string& subject : overtaking_subjects(oldest)) {
    if (const auto found = latest_.find(subject); found != latest_.end() && found->second == oldest.ticket)
      latest_.erase(found);
  }
  // In this order, in case the two fall into different transactions.
  ledger_.put(keys::kForgottenTicket, forgotten_ = std::max(forgotten_, oldest.ticket));
  ledger_.erase(keys::receipt(oldest.ticket, oldest.by));
}

}  // namespace perch::controller
