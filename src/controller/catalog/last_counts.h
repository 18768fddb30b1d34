#pragma once

// A deleted customer's last counters, which are scraped for an hour more.
//
// Each of its I/O nodes tells each leader what it has: the gate its own counts, a standby its copy, and a
// former gate what no successor has taken over. With the leader's last reading, all are lower bounds. A
// counter that falls is billed again, so their highest is shown only once it is stored, and only if one of
// them is known to be no lower than any earlier reading (io/counting/counter_copy.h).

#include "controller/catalog/deleted_customer.h"
#include "controller/catalog/vacated.h"

namespace perch::controller {

class LastCounts {
 public:
  LastCounts(Cell& cell, Vacated& vacated, const Stored& stored, std::function<int64_t()> wall_clock_ms);

  [[nodiscard]] bool has(CustomerId id) const { return entries_.contains(id); }

  // Keeps the counts under `spare`, an id that no customer will have.
  void set_aside(CustomerId id, CustomerId spare, Revision revision);

  // After Vacated::note().
  void on_deletion(const Customer& customer);
  void on_report(const proto::KeptCounts& kept);
  void tick();

  [[nodiscard]] std::vector<std::shared_ptr<const DeletedCustomer>> shown() const;  // the earliest first

 private:
  struct Entry {
    std::string name;
    LastCountsRecord record;
    std::shared_ptr<const DeletedCustomer> shown;
  };

  Entry& find_or_add(CustomerId id, const std::string& name, uint64_t at_ms);
  void store(CustomerId id);
  [[nodiscard]] bool has_expired(uint64_t at_ms) const;

  Cell& cell_;
  Vacated& vacated_;
  std::function<int64_t()> wall_clock_ms_;
  std::map<CustomerId, Entry> entries_;
  std::map<uint64_t, CustomerId> by_time_;  // no two have one time, which tells namesakes' series apart
};

}  // namespace perch::controller
