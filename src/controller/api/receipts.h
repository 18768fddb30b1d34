#pragma once

// Keeps a change that arrives twice, or late, from undoing a later one. journal/late-retries.md has the
// reasons.
//
// A client takes a ticket before its first try, and gives it with each. Tickets rise, across leaders too, and
// cost no write. A change that is accepted leaves a receipt in etcd, with its ticket, its answer and the
// things that it was about. So a repeat finds the receipt, and a straggler finds that of a later ticket for
// one of its things. Receipts are few, and a ticket from before the oldest is void, since nothing can be said
// of it.

#include "controller/api/subjects.h"
#include "controller/store/ledger.h"

namespace perch::controller {

std::string to_string(Ticket ticket);
std::optional<Ticket> parse_ticket(std::string_view text);

// Of its body and its arguments, but for those that are `ignored`.
std::string digest_of(const Request& request, std::initializer_list<std::string_view> ignored = {"ticket"});

class Receipts {
 public:
  static constexpr size_t kMaxKept = 4000;
  static constexpr size_t kMaxBytes = 4 << 20;  // but the latest is always kept

  Receipts(Ledger& ledger, uint64_t generation, const Stored& stored);

  Ticket issue() { return {issued_.generation, ++issued_.number}; }

  // The answer to a change that must not be made now, because it has been, or because it is too late.
  [[nodiscard]] std::optional<Response> check(Ticket ticket, const Request& request) const;

  // Fails if a later ticket's receipt has one of these.
  [[nodiscard]] Result<> check_order(Ticket ticket, const Subjects& subjects) const;

  // `found` is what the request has turned out to be about, beside what it names.
  void add(Ticket ticket, const Request& request, const Response& response, bool changed_config = false,
           const Subjects& found = {});

 private:
  void remember(ReceiptRecord receipt);
  void forget_oldest();

  Ledger& ledger_;
  Ticket issued_;
  Ticket forgotten_;
  // By token too, since anybody can guess a ticket, and must not be able to use up another's.
  std::map<std::pair<Ticket, std::string>, ReceiptRecord> kept_;
  std::map<std::string, Ticket, std::less<>> latest_;  // by subject
  size_t bytes_ = 0;
};

}  // namespace perch::controller
