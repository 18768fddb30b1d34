#pragma once

// Files one shard's observations by customer and by window. It ignores whatever happens before time 0.

#include <memory>

#include "base/prefetch.h"
#include "lab/check/record.h"
#include "lab/check/relay_stalls.h"

namespace perch::lab {

class Recorder {
 public:
  explicit Recorder(const Plan& plan) : plan_(plan), customers_(plan.customers().size()) {}

  void start(Time zero);
  void compare_with(const RelayStalls& relay) { relay_ = &relay; }
  void begin_window(Time from);
  void set_flooding(CustomerIndex customer, Time now, bool flooding);
  [[nodiscard]] Record take();

  [[nodiscard]] bool started() const { return zero_ != kNever; }
  [[nodiscard]] Time zero() const { return zero_; }
  [[nodiscard]] Duration since_zero(Time at) const { return at - zero_; }
  [[nodiscard]] bool flooding(CustomerIndex customer, Time at) const;

  // Calls `change(Figures&)` for each set of figures in which the observation counts.
  template <class Change>
  void note(CustomerIndex customer, Time at, Change&& change) {
    if (flooding(customer, at)) return change(record_.flooding);
    note_even_if_flooding(customer, at, change);
  }

  template <class Change>
  void note_even_if_flooding(CustomerIndex customer, Time at, Change&& change) {
    if (at < zero_) return;
    Entry& its = entry(customer);
    change(its.figures);
    change(windows_[window_at(at)][its.site]);
  }

  // For a packet that is soon to be noted. The second reads what the first fetches.
  void prefetch_figures(CustomerIndex customer) const {
    if (const Entry* its = customers_[customer].get()) prefetch_between(its, &its->figures.probe_interval);
  }
  void prefetch_delay(CustomerIndex customer, Duration delay) const {
    if (const Entry* its = customers_[customer].get()) its->figures.delay.prefetch(delay);
  }

  // Counts it, and calls `evidence()` for its text if that is still worth keeping.
  template <class Evidence>
  void incident(Incident::Kind kind, CustomerIndex customer, Time at, Evidence&& evidence, uint64_t count = 1,
                std::optional<PeerIndex> peer = std::nullopt) {
    if (count_incident(kind, customer, at, count)) {
      record_.incidents.push_back({kind, customer, since_zero(at), evidence(), peer});
    }
  }

  void unexplained_updates(CustomerIndex customer, PeerIndex peer, Time at, uint64_t count, bool withdrawals);
  void loss(CustomerIndex customer, Direction direction, Time sent);
  // All that was sent from `from` to `until` was lost. A gap is told again each time that it grows.
  void gap(CustomerIndex customer, Direction direction, Time from, Time until);
  void stall(Figures& figures, Time from, Time until) const {
    if (until - from > figures.excess_stall) [[unlikely]]
      long_stall(figures, from, until);
  }
  void skipped_change(CustomerIndex customer, ConfigVersion version, Time acknowledged, Time replaced);
  void begin_outage(CustomerIndex customer, Time at);
  void end_outage(CustomerIndex customer, Time at);

  LabFaults& lab() { return record_.lab; }
  [[nodiscard]] const std::vector<std::vector<Figures>>& windows() const { return windows_; }

 private:
  struct Entry {
    uint32_t site = 0;
    std::vector<std::pair<Time, Time>> floods;
    Figures figures;
    std::array<std::optional<size_t>, 2> last_loss;  // by direction; these index the record's lists
    std::array<std::optional<size_t>, 2> last_gap;
    std::optional<size_t> open_outage;
    std::map<Incident::Kind, uint32_t> incidents_kept;
  };

  Entry& entry(CustomerIndex customer) {
    if (!customers_[customer]) [[unlikely]]
      customers_[customer] = std::make_unique<Entry>(Entry{plan_.customer(customer).name.site});
    return *customers_[customer];
  }
  [[nodiscard]] size_t window_at(Time at) const {
    size_t window = window_starts_.size() - 1;
    while (window > 0 && at < window_starts_[window]) --window;
    return window;
  }
  void long_stall(Figures& figures, Time from, Time until) const;
  bool count_incident(Incident::Kind kind, CustomerIndex customer, Time at, uint64_t count);

  const Plan& plan_;
  const RelayStalls* relay_ = nullptr;
  Time zero_ = kNever;
  std::vector<Time> window_starts_;
  std::vector<std::vector<Figures>> windows_;  // each by site
  std::vector<std::unique_ptr<Entry>> customers_;
  Record record_;
};

inline bool Recorder::flooding(CustomerIndex customer, Time at) const {
  return customers_[customer] && std::ranges::any_of(customers_[customer]->floods, [&](const auto& flood) {
           return flood.first <= at && at < flood.second;
         });
}

}  // namespace perch::lab
