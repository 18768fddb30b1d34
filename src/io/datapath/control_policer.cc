#include "io/datapath/control_policer.h"

#include "config/control_weight.h"

namespace perch::io {
namespace {

// A sandbox takes 1,000 DHCP requests a second, and as much ARP and ND from hosts that the config does not
// name. The rest of this rate is for the requests that hosts make of each other.
constexpr Rate kFloodedRate{5000, 1s};
constexpr Rate kUnheededRate{1000, 1s};  // as many as a sandbox looks at

constexpr Rate kPingRate{4000, 1s};   // twice what a sandbox answers
constexpr Rate kOtherRate{4000, 1s};  // it refuses 500 by ICMP; the rest is for answers to `perch ping`

Rate unicast_rate(const config::Limits& limits) { return {uint64_t{2} * limits.control_pps, 500ms}; }

}  // namespace

bool ControlPolicer::admit(Time now, const Attachment& attachment, const Circuit& circuit, bool is_flooded,
                           size_t frame_bytes) {
  const uint64_t packets = config::control_packets_in(frame_bytes);
  const Rate rate = is_flooded ? kFloodedRate : unicast_rate(attachment.limits());
  const auto bucket = is_flooded ? &Buckets::flooded : &Buckets::unicast;
  return share_of(attachment, circuit, bucket, rate).take(now, packets);
}

bool ControlPolicer::admit_ping(Time now, const Attachment& attachment, const Circuit& circuit,
                                size_t frame_bytes) {
  return share_of(attachment, circuit, &Buckets::pings, kPingRate)
      .take(now, config::control_packets_in(frame_bytes));
}

bool ControlPolicer::admit_other(Time now, const Attachment& attachment, const Circuit& circuit,
                                 size_t frame_bytes) {
  return share_of(attachment, circuit, &Buckets::others, kOtherRate)
      .take(now, config::control_packets_in(frame_bytes));
}

bool ControlPolicer::admit_unheeded(Time now, const Attachment& attachment, const Circuit& circuit,
                                    size_t frame_bytes) {
  return share_of(attachment, circuit, &Buckets::unheeded, kUnheededRate)
      .take(now, config::control_packets_in(frame_bytes));
}

bool ControlPolicer::admit_unproven(Time now, const Attachment& attachment, const Circuit& circuit,
                                    Unproven kind, size_t frame_bytes) {
  constexpr std::array kBuckets{&Buckets::unproven_bgp, &Buckets::unproven_bfd, &Buckets::arp_or_nd};
  const Rate rate{(uint64_t{attachment.limits().control_pps} + 3) / 4, 250ms};
  // The sandbox charges more for a segment with an MD5 signature, which a flood may carry.
  return share_of(attachment, circuit, kBuckets.at(raw(kind)), rate)
      .take(now, config::control_packets_in(frame_bytes, kind == Unproven::bgp));
}

SharedRate ControlPolicer::share_of(const Attachment& attachment, const Circuit& circuit,
                                    TokenBucket Buckets::*bucket, Rate rate) {
  if (circuit.is_core) return {rate, 1, core_.*bucket, nullptr};
  circuits_.resize(attachment.circuits().size());
  Buckets& own = circuits_[static_cast<size_t>(&circuit - attachment.circuits().data())];
  return {rate, circuits_.size(), own.*bucket, &(common_.*bucket)};
}

}  // namespace perch::io
