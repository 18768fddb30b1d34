#pragma once

// One shard's numbered packets: the scenario's load, and the probes on top of it.

#include "lab/traffic/aim.h"
#include "lab/traffic/pacing.h"

namespace perch::lab {

class Traffic final : private Witness {
 public:
  // `shard` may be a lane's number. `customers` is by index, with null for those of other shards.
  Traffic(const Plan& plan, uint32_t shard, const std::vector<Customer*>& customers, const Switches& switches,
          Recorder& recorder);

  // Its packets may come here, if they come by a socket.
  void add_lane(Traffic& lane) { lanes_.push_back(&lane); }

  void set_load(Time now, double pps, Lottery customers);
  void probe(Customer& customer, bool on);
  void stop(Time now);

  void poll(Time now);
  [[nodiscard]] Time next_deadline() const;

  // False if it is not one of the lab's data packets.
  bool on_packet(Time now, Exit exit, SwitchRole at, const wire::IpPacket& packet, bool addressed_rightly);

  // A packet has come over the backbone. It is numbered anew, to be checked through the second sandbox.
  void pass_on(Time now, Customer& customer, PeerIndex reflector, const wire::IpPacket& packet);

  [[nodiscard]] size_t in_flight() const { return ledger_.in_flight(); }
  void finish() { ledger_.close(kNever); }

 private:
  struct Probe {
    Customer* customer = nullptr;
    Time last = kNever;
  };

  [[nodiscard]] bool overtaken(const SentPacket& packet, Time until) const override;
  [[nodiscard]] bool changes_lead_to(const SentPacket& packet, Exit taken) const override;
  [[nodiscard]] std::vector<Detour> detours_of(const SentPacket& packet, Exit taken) const override;
  [[nodiscard]] bool lapsed(const SentPacket& packet, Exit exit) const override;
  [[nodiscard]] bool is_lapse_in_doubt(const SentPacket& packet) const override;
  [[nodiscard]] std::string describe_routes(const SentPacket& packet) const override;

  [[nodiscard]] double ramped(Time now) const;
  void send_probes(Time now);
  void send_due(Time now, uint32_t most);
  void send_group(Time now);
  void send_load(Time now, Customer& customer);
  bool send(Time now, Customer& customer, Direction direction, PacketKind kind);
  uint16_t draw_size();

  const Plan& plan_;
  uint16_t shard_;
  const std::vector<Customer*>& customers_;
  const Switches& switches_;
  std::vector<Traffic*> lanes_;
  Recorder& recorder_;
  Ledger ledger_;
  Random random_;
  double pps_ = 0;
  Pacer pacer_;
  Lottery lottery_;
  std::deque<Probe> probes_;  // the one that is due first is in front
  Time closed_at_{};
};

}  // namespace perch::lab
