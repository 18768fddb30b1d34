#pragma once

// What no two customers of a site may share, and the identities that the controller hands out.

#include <functional>
#include <map>

#include "base/ids.h"
#include "config/numbering.h"
#include "config/problem.h"

namespace perch::controller {

class Claims {
 public:
  using LabelFilter = std::function<bool(Ipv4Address, config::Label)>;

  // Both take a customer whose identity may be incomplete.
  void add(const config::Customer& customer);
  void remove(const config::Customer& customer);

  // The first thing in `customer` that another holds, or that the site does not allow it.
  [[nodiscard]] std::optional<config::Problem> check(const config::Customer& customer,
                                                     const config::Site& site) const;

  // Fills in what the identity lacks with what is free. Each follows from the id where it can, so what a
  // deleted customer had is the last to be used again. MAC and RD hold both the site's number and the
  // sandbox's address, since another site may have been given the same number.
  [[nodiscard]] std::optional<config::Problem> complete(config::Identity& identity, CustomerId id,
                                                        const config::Site& site,
                                                        const LabelFilter& is_retired = {});

 private:
  enum class Kind : uint8_t { circuit, address, mac, rd, label };
  using Claim = std::pair<Kind, uint64_t>;

  static void for_each_claim(const config::Customer& customer, auto visit);
  [[nodiscard]] std::optional<std::string> find_overlap(CircuitKey key, const config::Customer& customer,
                                                        const config::Site& site) const;

  // Serial numbers that a search has found taken, so that thousands of new customers need not each try them.
  struct Taken {
    uint64_t first = 0;
    uint64_t end = 0;

    // The first free one from `from` on, or else `limit` or more.
    uint64_t search(uint64_t from, uint64_t limit, auto is_free);
  };

  std::map<Claim, std::string> holders_;
  Taken addresses_;  // since the last remove()
  Taken labels_;
};

// What a new customer's identity takes from the ranges of other sites. No site need be asked: an RD of format
// 4 holds the number of the site that handed it out, and any address outside our pool may be in another's.
std::optional<config::Problem> find_trespass(const config::Identity& identity, const config::Site& site);

// The label that a customer is handed, unless it is taken.
config::Label own_label(CustomerId id, const config::Site& site);

// A route target that no site with another number or another pool hands out. It comes round again after 256
// ids for each address of the pool.
config::ExtendedCommunity own_target(CustomerId id, const config::Site& site);

}  // namespace perch::controller
