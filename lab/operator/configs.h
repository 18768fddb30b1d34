#pragma once

#include "base/random.h"
#include "lab/operator/acknowledgements.h"
#include "lab/operator/desk.h"

namespace perch::lab {

// The customers' configs as the operator has applied them, and the stream of changes that `load` asks for.
//
// A change that meets no leader is repeated until it is acknowledged, and those that fall due meanwhile wait
// their turn. A request that was given up may still lie in a paused controller and land after a later one,
// through no fault of Perch's; so its customer is left alone until the faults have been over for a while.
class Configs {
 public:
  explicit Configs(Desk& desk);

  // The site and its first customers, held on the hosts of `start_on`; then the same without that hold.
  Result<> apply_site(uint32_t site);
  Result<> release_holds(uint32_t site);

  void start_changes();
  void finish_changes();  // once the load has ended

  // For `provision`: these choose the members, in every site, and those below ask Perch.
  Customers next_to_add(uint32_t group, uint32_t count);
  Customers next_to_remove(uint32_t group, uint32_t count);
  Result<> add(const Customers& customers);
  Result<> remove(const Customers& customers);

  [[nodiscard]] size_t present() const;

  // Those whose last acknowledged change is not what the controllers now hold.
  Result<Customers> not_stored(uint32_t site);

  void write_to(History& history) const;

 private:
  struct State {
    bool present = false;
    bool spoken_for = false;  // by a change or a step
    bool unsure = false;      // its last change was never acknowledged
    ConfigVersion version = 0;
    std::optional<Duration> in_doubt_since;
  };

  struct Stream {
    Random random;
    uint64_t issued = 0;
  };

  using Wanted = std::function<bool(const CustomerPlan&, const State&)>;

  [[nodiscard]] State state_of(CustomerIndex customer) const;
  [[nodiscard]] Customers select(const Wanted& wanted) const;
  [[nodiscard]] Request document(std::string path, std::span<const CustomerIndex> customers, bool held) const;
  Answer submit(CustomerIndex first, const Request& request, const std::function<bool()>& patient);
  Result<> apply(const Customers& customers, bool held);
  void change_in_turn(uint32_t site);
  std::optional<CustomerIndex> take_due_change(uint32_t site);
  void change(CustomerIndex customer);

  Desk& desk_;
  std::deque<Acknowledgements> acknowledgements_;  // by site
  mutable std::mutex mutex_;
  std::vector<State> states_;
  std::vector<Stream> streams_;  // by site
  std::vector<uint32_t> added_;  // by group
  std::deque<Thread> threads_;
};

}  // namespace perch::lab
