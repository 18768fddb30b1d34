#pragma once

// When BFD fails between borders, the sandboxes behind the lost one are doubted. Their site may be dead, or
// may only lack its hosts while its gates forward on. So we ask each whether it forwards, and one that does
// not say so is *dark*.

#include "forwarding/pe_watch.h"

namespace perch::forwarding {

class DoubtedPes {
 public:
  void on_reply(Ipv4Address from);

  // `doubted` is in order.
  void poll(Time now, std::span<const Ipv4Address> doubted, const routing::RemotePes& in_table,
            const Interfaces& interfaces, Neighbours& neighbours, wire::FrameSink& out);
  [[nodiscard]] Time next_deadline(bool is_any_doubted) const {
    return is_any_doubted || !pes_.empty() ? poll_at_ : kNever;
  }

  [[nodiscard]] std::vector<Ipv4Address> dark() const;  // in order

  template <class Archive>
  void fields(Archive& a) {
    a(pes_, next_probed_, poll_at_);
  }

 private:
  struct Pe {
    Ipv4Address address;
    uint8_t unanswered = 0;
    uint8_t attempt = 0;
    Time due_at{};
  };

  std::vector<Pe> pes_;  // in order
  uint32_t next_probed_ = 0;
  Time poll_at_{};
};

}  // namespace perch::forwarding
