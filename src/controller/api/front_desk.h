#pragma once

// Takes the API's requests to their handlers, and decides when an answer may leave.

#include <deque>

#include "controller/leader.h"

namespace perch::controller {

class FrontDesk {
 public:
  explicit FrontDesk(Leader& leader) : leader_(leader) {}
  ~FrontDesk();

  void handle(Request request, Reply reply);

  // Tries again the requests that are waiting for something.
  Time poll();

 private:
  struct Visit {
    Request request;
    Reply reply;
    Time arrived_at{};
  };

  void admit(Request request, Reply reply);
  [[nodiscard]] bool serve(Visit& visit);
  void seat(Visit visit);
  [[nodiscard]] bool serve_again(Visit& visit);  // unless its token has been revoked meanwhile

  Leader& leader_;
  std::deque<Visit> waiting_;
  Time retry_at_{};
  uint64_t events_seen_ = 0;
};

}  // namespace perch::controller
