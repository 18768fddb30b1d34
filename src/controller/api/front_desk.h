#pragma once

// Takes the API's requests to their handlers, and decides when an answer may leave.

#include <deque>

#include "controller/api/routes.h"
#include "controller/site/report_barrier.h"

namespace perch::controller {

class FrontDesk {
 public:
  explicit FrontDesk(LeaderState& leader) : leader_(leader) {}
  ~FrontDesk();

  void handle(Request request, Reply reply);

  // Tries again the requests that are waiting for something.
  Time poll();

 private:
  struct Visit {
    Request request;
    Reply reply;
    Time arrived_at{};
    Match match;
  };

  // Readers that are released together and ask the same share one answer. By path and query.
  using SharedAnswers = std::map<std::pair<std::string, decltype(Request::query)>, Answer>;

  void admit(Request request, Reply reply);
  [[nodiscard]] bool serve(Visit& visit, SharedAnswers* shared = nullptr);
  void seat(Visit visit);
  // Unless its token has been revoked meanwhile.
  [[nodiscard]] bool serve_again(Visit& visit, SharedAnswers* shared = nullptr);
  [[nodiscard]] bool has_newer_reports(const Visit& visit);
  void release_readers();
  Time retry_waiting();

  LeaderState& leader_;
  ReportBarrier barrier_{leader_.cell};
  std::deque<Visit> readers_;  // that wait for the barrier, the oldest first
  std::deque<Visit> waiting_;
  Time retry_at_{};
  uint64_t events_seen_ = 0;
};

}  // namespace perch::controller
