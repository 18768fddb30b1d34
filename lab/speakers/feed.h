#pragma once

// What one peer has yet to tell its sandbox: the rest of its table, and the routes that have changed. A
// reflector's table has the routes that it has learned from other sites too.

#include <deque>

#include "lab/model/routes.h"
#include "lab/speakers/messages.h"

namespace perch::lab {

class Feed {
 public:
  Feed(const Plan& plan, const CustomerPlan& customer, PeerIndex peer, const Routes& routes)
      : plan_(plan), customer_(customer), routes_(routes), self_{customer.member(), peer} {}

  void start();  // from the top of the table
  void stop();
  void changed(RouteIndex route);

  // For a `heavy` flood: one more UPDATE for one of this router's share of its prefixes, which fails while
  // many are waiting; and the withdrawal of them all.
  bool add_heavy_update();
  void withdraw_heavy_routes();

  [[nodiscard]] bool sending_table() const { return !walks_.empty(); }
  [[nodiscard]] bool empty() const { return walks_.empty() && backlog() == 0 && heavy_.is_idle(); }
  [[nodiscard]] size_t backlog() const { return changes_ ? changes_->size() : 0; }

  // Appends whole UPDATEs until there are about `bytes` of them.
  void write(Buffer& out, size_t bytes);

 private:
  struct Walk {
    Family family{};
    RouteRange rest;
    bool ends_family = false;
  };
  struct Heavy {
    uint32_t waiting = 0;
    uint32_t sent = 0;
    uint32_t to_withdraw = 0;

    [[nodiscard]] bool is_idle() const { return waiting == 0 && to_withdraw == 0; }
  };
  class Packer;

  void write_heavy(Buffer& out, size_t enough);
  [[nodiscard]] uint32_t heavy_share() const;

  void add(Packer& packer, RouteIndex route, bool with_withdrawal) const;
  [[nodiscard]] const CustomerPlan* remote_member(Origin origin) const;
  [[nodiscard]] Path path_of(const AttributeSet& set, Variant variant, const ShortPrefix& prefix) const;
  [[nodiscard]] Destination destination_of(Origin origin, const ShortPrefix& prefix) const;

  const Plan& plan_;
  const CustomerPlan& customer_;
  const Routes& routes_;
  Origin self_;
  bool running_ = false;
  std::vector<Walk> walks_;  // the next one last
  std::unique_ptr<std::deque<RouteIndex>> changes_;
  Heavy heavy_;
};

}  // namespace perch::lab
