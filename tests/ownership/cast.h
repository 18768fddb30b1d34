#pragma once

// A few processes, and a network that only remembers what it was given.

#include <map>

#include "ownership/signals.h"

namespace perch::ownership {

inline const Process kGate{"io-0", Incarnation{1}};
inline const Process kOtherGate{"io-1", Incarnation{2}};
inline const Process kOwner{"host-0", Incarnation{3}};
inline const Process kShadow{"host-1", Incarnation{4}};
inline const Process kTarget{"host-2", Incarnation{5}};

inline const Members kFirst{Epoch{2}, kGate, kOwner, kShadow};
inline const Term kMove{{Epoch{4}, kGate, kTarget, kShadow}, {kFirst}};
inline const Term kNewGate{{Epoch{4}, kOtherGate, kOwner, kShadow}, {kFirst}};

class Postbox final : public Peers {
 public:
  Seat seat(const Process& self) { return {self.incarnation, CustomerId{1}, this}; }
  void set(const Process& peer, Liveness liveness) { liveness_[peer.incarnation] = liveness; }

  Time answered_until = kNever;
  int slowness = 1;

  // The latest signal of this kind that was sent to `to`, once.
  template <class T>
  std::optional<T> take(const Process& to) {
    std::optional<T> latest;
    std::erase_if(sent_[to.incarnation], [&](const Signal& signal) {
      if (const T* match = std::get_if<T>(&signal)) latest = *match;
      return std::holds_alternative<T>(signal);
    });
    return latest;
  }

 private:
  void send(const Process& to, CustomerId /*customer*/, const Signal& signal) override {
    sent_[to.incarnation].push_back(signal);
  }
  [[nodiscard]] Duration stretched(Duration time) const override { return time * slowness; }
  [[nodiscard]] Liveness liveness(Incarnation peer) const override {
    return liveness_.contains(peer) ? liveness_.at(peer) : Liveness::up;
  }
  [[nodiscard]] bool is_hearsay(Incarnation /*peer*/) const override { return false; }
  [[nodiscard]] Duration silence(Incarnation /*peer*/) const override { return 1s; }
  [[nodiscard]] Duration stamp_age(Incarnation /*peer*/) const override { return 10ms; }

  [[nodiscard]] bool has_answered(Incarnation /*peer*/, Time until) const override {
    return until < answered_until;
  }

  std::map<Incarnation, Liveness> liveness_;
  std::map<Incarnation, std::vector<Signal>> sent_;
};

}  // namespace perch::ownership
