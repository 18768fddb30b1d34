#pragma once

// Makes the pages of `perch show routes` and `fib` a few rows to a round. In one go, a page would hold up
// every packet on the host for milliseconds.

#include <deque>

#include <nlohmann/json.hpp>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"
#include "proto/control.pb.h"

namespace perch::host {

class Pages {
 public:
  using Ask = std::function<Result<nlohmann::json>(CustomerId, const std::string& what,
                                                   const nlohmann::json& arguments)>;
  using Reply = std::function<void(uint64_t query, Result<std::string> json)>;

  Pages(Ask ask, Reply reply) : ask_(std::move(ask)), reply_(std::move(reply)) {}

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
  Reply reply_;
  std::deque<Page> open_;  // in turn; the leader bounds their number
};

}  // namespace perch::host
