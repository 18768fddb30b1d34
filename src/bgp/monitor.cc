// A monitor's connection. What is said on it is in monitor_routes.cc.

#include "bgp/monitor.h"

#include <nlohmann/json.hpp>

namespace perch::bgp {
namespace {

// Always the same, so that after a restart our SYN ends the half-open connection that the collector still has
// (RFC 9293, 3.5.1), and with it the routes that were sent on it.
constexpr uint16_t kLocalPort = 49151;

constexpr uint32_t kReceiveBufferBytes = 4096;  // a collector says nothing (RFC 7854, 3.2)
constexpr uint32_t kSendBufferBytes = 64 << 10;

constexpr Duration kFirstRetry = 1s;
constexpr uint8_t kMaxDoublings = 5;

// BMP has no hold timer. A collector that is merely slow still answers TCP's probes.
constexpr Duration kLongestSilence = 30s;
// The reset must leave before a deleted customer's sandbox goes, as a collector would never notice that.
constexpr Duration kTimeForLastWords = 5s;

}  // namespace

void Monitor::configure(Time now, const config::Router* config) {
  wanted_.reset();
  if (config != nullptr && config->site.bmp) {
    const config::Collector& collector = *config->site.bmp;
    wanted_ = {{IpAddress::from(config->customer.identity.address.value_or(Ipv4Address{})),
                IpAddress::from(collector.address), kLocalPort, collector.port},
               tcp::mss_for(Family::ipv4, config->site.core.mtu)};
  }
  if (wanted_ && wanted_->tuple == tcp_.tuple()) return tcp_.limit_mss(wanted_->mss);
  if (greeted_) {
    Buffer message;
    bmp::encode_termination(message);
    tcp_.write(message);
  }
  tcp_.close(now);
  if (!has_said_all()) give_up_at_ = std::min(give_up_at_, now + kTimeForLastWords);
  forget_what_was_said();
  connect_at_ = now;
  failures_ = 0;
}

void Monitor::restart(Time now) {
  tcp_ = {};
  give_up_at_ = kNever;
  forget_what_was_said();
  connect_at_ = now;
  failures_ = 0;
}

// It was we who were deaf.
void Monitor::retransmit_now() {
  tcp_.retransmit_now();
  if (tcp_.connected()) give_up_at_ = kNever;
}

void Monitor::forget_what_was_said() {
  watches_ = std::vector<Watch>();
  walk_.reset();
  report_at_ = kNever;
  greeted_ = false;
  unfinished_ = true;
}

bool Monitor::on_segment(Time now, const tcp::Segment& segment) {
  if (tcp_.closed() || segment.tuple != tcp_.tuple()) return false;
  if (tcp_.on_segment(now, segment) == tcp::Verdict::accepted && tcp_.connected()) give_up_at_ = kNever;
  tcp_.consume(tcp_.readable().size());
  if (tcp_.connected() && tcp_.peer_closed()) tcp_.close(now);
  if (tcp_.closed()) connect_at_ = std::max(connect_at_, now + kFirstRetry);
  return true;
}

void Monitor::poll(Time now, Random& random, tcp::SegmentSink& out) {
  if (now >= give_up_at_ && !has_said_all()) tcp_.abort(out);
  if (awaits_connect() && now >= connect_at_) {
    tcp_ = tcp::Connection::connect(wanted_->tuple, {static_cast<uint32_t>(random.next())},
                                    {wanted_->mss, kReceiveBufferBytes, kSendBufferBytes});
    // The jitter keeps a site's sandboxes from all coming back at once.
    const Duration wait = kFirstRetry * (1 << std::min(failures_, kMaxDoublings));
    connect_at_ = now + wait - Duration(random.below(wait.count() / 2));
    if (failures_ < kMaxDoublings) ++failures_;
  }
  if (!tcp_.connected()) forget_what_was_said();
  if (now >= report_at_) unfinished_ = true;
  tcp_.poll(now, out);
  give_up_at_ = has_said_all() ? kNever : std::min(give_up_at_, now + kLongestSilence);
}

Time Monitor::next_deadline() const {
  if (awaits_connect()) return connect_at_;
  return std::min({tcp_.next_deadline(), unfinished_ ? kNever : report_at_, give_up_at_});
}

size_t Monitor::memory_bytes() const {
  return sizeof(Monitor) + watches_.size() * sizeof(Watch) + tcp_.allocated_bytes();
}

nlohmann::json Monitor::describe() const {
  const bool connected = greeted_ && tcp_.connected();
  const char* progress = walk_ || unfinished_ || !has_said_all() ? "catching_up" : "in_step";
  return {{"state", connected ? progress : "connecting"},
          {"peers", connected ? watches_.size() : 0},
          {"queued_bytes", tcp_.unacknowledged()},
          {"connections", connections_},
          {"overruns", overruns_}};
}

}  // namespace perch::bgp
