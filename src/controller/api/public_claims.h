#pragma once

// Keeps a customer from being given a public prefix that another tenant has in another site. Sites share no
// config, but they do share routes: a border holds all claims (config::kClaimTarget).
//
// A claim says no, but its absence does not say yes: the holder may be down or cut off, or be about to get
// the prefix back by a rollback. Only the other sites' controllers know, and only a client can ask them. So a
// site that has a backbone also needs the client's word that it has. See
// journal/public-prefixes-need-a-yes.md.

#include <list>

#include "controller/api/queries.h"
#include "controller/api/responses.h"

namespace perch::controller {

class PublicClaims {
 public:
  PublicClaims(Cell& cell, Queries& queries) : cell_(cell), queries_(queries) {}

  // Fails with the refusal, or is nothing, to be asked again. It goes only by answers to questions that were
  // put after `arrived_at`.
  using Verdict = Result<Ok, Response>;
  std::optional<Verdict> check(const config::Document& document, bool is_compared, Time arrived_at);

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

  const Survey& survey_of(const Prefix& space, Time since);
  void ask(const std::shared_ptr<Survey>& survey, CustomerId border, const std::string& after);
  static Result<> judge(const Survey& survey, const Prefix& prefix, const config::Customer& customer);

  Cell& cell_;
  Queries& queries_;
  std::list<std::shared_ptr<Survey>> surveys_;
};

}  // namespace perch::controller
