#pragma once

// Gathers the counters of all circuits from the gates, or of all peers from the owners, when a client asks.
//
// Each node is asked for one short page after another. The leader's thread only sees whose counters a page
// has: the client's own thread turns them into text. See journal/customer-counters.md.
//
// The leader also reads the circuits' counters unasked, which bounds what the loss of a gate with its standby
// can cost; see site/counter_relay.h.

#include <list>

#include "controller/api/counter_metrics.h"
#include "controller/api/queries.h"
#include "controller/catalog/last_counts.h"

namespace perch::controller {

class Scrapes {
 public:
  Scrapes(Cell& cell, RateLimits& rate_limits, Queries& queries, LastCounts& last_counts)
      : cell_(cell), rate_limits_(rate_limits), queries_(queries), last_counts_(last_counts) {}
  ~Scrapes();
  Scrapes(const Scrapes&) = delete;
  Scrapes& operator=(const Scrapes&) = delete;

  // `only` may be null.
  void start(const Request& request, Role counted_by, const Customer* only, Reply reply);

  // Takes the page out of the answer.
  void on_answer(runtime::StreamId stream, proto::Answer& answer);
  void tick();

 private:
  struct Source {
    std::string node;
    Time deadline{};
    uint32_t first_customer = 0;
  };

  struct Scrape {
    proto::ScrapeCounters question;
    Principal caller;
    std::shared_ptr<const std::atomic<bool>> abandoned;
    Reply reply;  // none for the leader's own
    std::map<runtime::StreamId, Source> awaited;
    std::shared_ptr<ScrapedCounters> counters = std::make_shared<ScrapedCounters>();
    size_t bytes = 0;
    bool has_unkept = false;  // see site/counter_relay.h
  };

  void ask_all(Scrape& scrape, Role counted_by, const Customer* only);
  void read_unasked();
  void review(const std::string& node, proto::Answer& answer);
  void ask(Scrape& scrape, runtime::StreamId stream, uint32_t first_customer);
  void finish_complete();
  void keep(runtime::StreamId stream, proto::KeptCounts& kept);

  Cell& cell_;
  RateLimits& rate_limits_;
  Queries& queries_;
  LastCounts& last_counts_;
  std::list<Scrape> open_;
  Time read_at_{};
};

}  // namespace perch::controller
