#pragma once

// Makes the pages of `perch show routes` and `fib` a few rows to a round. In one go, a page would hold up
// every packet on the host for milliseconds.

#include <deque>

#include "base/ids.h"
#include "base/time.h"
#include "node/query.h"

namespace perch::host {

class Pages {
 public:
  using Ask = std::function<Result<nlohmann::json>(CustomerId, const std::string& what,
                                                   const nlohmann::json& arguments)>;

  Pages(Ask ask, node::Reply reply) : ask_(std::move(ask)), reply_(std::move(reply)) {}

  // False if the query is not for a long page.
  bool start(const proto::Query& query, const nlohmann::json& arguments);

  // Call once a round. Returns when to call it again.
  Time poll(Time now);

 private:
  struct Page {
    uint64_t query = 0;
    CustomerId customer{};
    std::string what;
    nlohmann::json arguments;  // for the next slice
    size_t left = 0;
    std::string rows;
  };

  // The answer, once the page is whole.
  std::optional<Result<std::string>> add_slice(Page& page);

  Ask ask_;
  node::Reply reply_;
  std::deque<Page> open_;  // in turn; the leader bounds their number
};

}  // namespace perch::host
