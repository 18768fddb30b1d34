#pragma once

// Keeps a customer from being given a public prefix that another tenant has in another site. Sites share no
// config, but they do share routes: a border holds all claims (config::kClaimTarget).
//
// A claim says no, but its absence does not say yes: the holder may be down or cut off, or be about to get
// the prefix back by a rollback. Only the other sites' controllers know, and only a client can ask them. So a
// site that has a backbone also needs the client's word that it has. See
// journal/public-prefixes-need-a-yes.md.
//
// Two clients may ask at the same moment. So the refusal that calls for a comparison also reserves the
// prefixes, and the site lists them from then on. Each client has reserved before it looks, so at least one
// of the two sees the other.

#include <list>

#include "controller/api/queries.h"
#include "controller/api/responses.h"

namespace perch::controller {

class PublicClaims {
 public:
  PublicClaims(Cell& cell, Queries& queries, uint64_t generation)
      : cell_(cell), queries_(queries), last_id_{generation} {}

  // Fails with the refusal, or is nothing, to be asked again. It goes only by answers to questions that were
  // put after `arrived_at`.
  using Verdict = Result<Ok, Response>;
  std::optional<Verdict> check(const config::Document& document, const Request& request, Time arrived_at);

  // For GET /v1/identities. A reservation holds until it has been left out of such a list, so no clock
  // decides whether a comparison is still good.
  Json list_reservations();

 private:
  struct Claim {
    std::string holder;
    std::string next_hop;
  };

  // What both borders hold in and around some addresses.
  struct Survey {
    Prefix space;
    Time began_at;
    size_t open_questions = 0;
    std::multimap<Prefix, Claim> claims;
  };

  struct Reservation {
    Json customers;  // as the refusal lists them
    Time listed_until;
  };

  Verdict require_word(const config::Site& site, Json customers, const Request& request);
  void end_old_reservations();
  const Survey& survey_of(const Prefix& space, Time since);
  void ask(const std::shared_ptr<Survey>& survey, CustomerId border, const std::string& after);
  static Result<> judge(const Survey& survey, const Prefix& prefix, const config::Customer& customer);

  Cell& cell_;
  Queries& queries_;
  std::list<std::shared_ptr<Survey>> surveys_;
  std::map<Ticket, Reservation> reservations_;  // no later leader knows them, or has given out their ids
  Ticket last_id_;
};

}  // namespace perch::controller
