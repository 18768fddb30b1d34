#pragma once

// A few processes, and a network that only remembers what it was given.

#include <map>

#include "../credentials.h"
#include "ownership/promotion_proof.h"
#include "ownership/signal_port.h"
#include "ownership/timing.h"

namespace perch::ownership {

inline const Process kGate{"io-0", Incarnation{1}};
inline const Process kOtherGate{"io-1", Incarnation{2}};
inline const Process kOwner{"host-0", Incarnation{3}};
inline const Process kShadow{"host-1", Incarnation{4}};
inline const Process kTarget{"host-2", Incarnation{5}};

inline const Process kStandby{"io-2", Incarnation{6}};

inline const Members kFirst{Epoch{2}, kGate, kOwner, kShadow};
inline const Term kMove{{Epoch{4}, kGate, kTarget, kShadow}, {kFirst}};
inline const Term kNewGate{{Epoch{4}, kOtherGate, kOwner, kShadow}, {kFirst}};

// The same with a standby, whose term has the epochs 4 and 5.
inline const Members kProtected{Epoch{2}, kGate, kOwner, kShadow, kStandby};
inline const Term kProtectedMove{{Epoch{6}, kGate, kTarget, kShadow, kStandby}, {kProtected}};

inline LeaveAck left_for(uint32_t term, uint32_t successor) { return {Epoch{term}, Epoch{successor}}; }

inline std::shared_ptr<const security::Introducer> key_of(const Process& node,
                                                          security::NodeRole role = security::NodeRole::io) {
  return test::credentials_for({node.node, role, node.endpoint.address});
}

// The answer of a host that has just been the owner, under kGate.
inline LeaveAck left_as_owner(const Process& host, Position wrote, uint32_t successor) {
  return {.term = term_of(wrote.epoch),
          .successor = Epoch{successor},
          .high_water_mark = wrote,
          .holder = host.incarnation,
          .unexpired = kExpiryWait,
          .promotion_proof =
              wrote.epoch == term_of(wrote.epoch)
                  ? Buffer()
                  : sign_promotion(key_of(kGate).get(), kGate.incarnation, CustomerId{1}, wrote.epoch)};
}

class FakePeers final : public Peers {
 public:
  SignalPort port(const Process& self) {
    credentials_ = key_of(self);
    return {self.incarnation, CustomerId{1}, this, credentials_.get()};
  }

  // The peer has just reached that state.
  void set(const Process& peer, Liveness liveness) {
    static constexpr std::array<Duration, 7> kSilences{
        0s, kDoubtAfter, kFailOverAfter, kDownAfter, kLongDownAfter, 0s, 0s};
    set(peer, liveness, kSilences[raw(liveness)]);
  }
  void set(const Process& peer, Liveness liveness, Duration silence) {
    liveness_[peer.incarnation] = liveness;
    silence_[peer.incarnation] = silence;
  }

  Time answered_until = kNever;
  int slowness = 1;
  std::map<Incarnation, Loss> losses;
  std::vector<Incarnation> false_alarms;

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
  void note_false_alarm(Incarnation peer) override { false_alarms.push_back(peer); }
  [[nodiscard]] Duration stretched(Duration time) const override { return time * slowness; }
  [[nodiscard]] Liveness liveness(Incarnation peer) const override {
    return liveness_.contains(peer) ? liveness_.at(peer) : Liveness::up;
  }
  [[nodiscard]] Duration silence(Incarnation peer) const override {
    return silence_.contains(peer) ? silence_.at(peer) : Duration{};
  }
  [[nodiscard]] Duration observed_silence(Incarnation peer) const override { return silence(peer); }
  [[nodiscard]] Loss loss(Incarnation peer) const override {
    return losses.contains(peer) ? losses.at(peer) : Loss{};
  }
  [[nodiscard]] Duration stamp_age(Incarnation /*peer*/) const override { return 10ms; }

  [[nodiscard]] bool has_answered(Incarnation peer, Time until) const override {
    return until < answered_until && liveness(peer) == Liveness::up;
  }

  std::shared_ptr<const security::Introducer> credentials_;
  std::map<Incarnation, Liveness> liveness_;
  std::map<Incarnation, Duration> silence_;
  std::map<Incarnation, std::vector<Signal>> sent_;
};

}  // namespace perch::ownership
