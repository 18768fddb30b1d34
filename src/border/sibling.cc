#include "border/sibling.h"

#include "border/peer.h"

namespace perch::border {

using bgp::Notice;

namespace {

// In the two bytes between its kind and its address, it says how long ago that peer was gone.
constexpr Duration kEarlyLossUnit = 10ms;

Target early_loss(Ipv4Address peer, Duration ago) {
  const uint64_t units = std::min<uint64_t>(ago / kEarlyLossUnit, UINT16_MAX);
  return Target{raw(notice(Notice::early_loss, peer)) | units << 32};
}

std::optional<Duration> age_of_early_loss(Target target) {
  if (raw(target) >> 48 != raw(Notice::early_loss)) return std::nullopt;
  return static_cast<uint16_t>(raw(target) >> 32) * kEarlyLossUnit;
}

// A border sends four in a hold time.
bool has_missed_a_keepalive(Time now, const bgp::Session& session) {
  const bgp::Channel* channel = session.established();
  return channel != nullptr && now > channel->last_heard() + Duration(channel->hold_time()) / 3;
}

}  // namespace

class Sibling::Listener final : public bgp::SessionListener {
 public:
  Listener(Sibling& sibling, Time now) : sibling_(sibling), now_(now) {}

  bgp::SessionContext lend() { return {now_, *this, sibling_.random_, {}}; }

  [[nodiscard]] bgp::Open offer() const override {
    const bgp::SessionSettings& settings = sibling_.session_.settings();
    return {.asn = settings.local_asn,
            .hold_s = settings.hold_s,
            .router_id = settings.router_id,
            .families = settings.families,
            .four_byte_as = true};
  }

  void on_established(const bgp::Channel& /*channel*/) override {
    for (const Ipv4Address peer : sibling_.lost_) sibling_.send(now_, Notice::lost_peer, peer, true);
    if (sibling_.are_we_restarting_) sibling_.send(now_, Notice::restarting, {}, true);
    sibling_.named_joined_.clear();
    sibling_.send_joined(now_);
  }

  void on_down(const bgp::Channel& /*channel*/, bool /*graceful*/) override {
    sibling_.questions_.clear();
    sibling_.gone_by_.clear();
    end_restart();
  }
  void on_route_refresh(bgp::AfiSafi /*kind*/) override {}

  std::optional<bgp::Notification> on_update(bgp::Channel& /*channel*/, Bytes body) override {
    const auto changes = bgp::read_memberships(attributes_of(body));
    if (!changes) return bgp::Notification{bgp::ErrorCode::optional_attribute_error};
    for (const Membership& each : changes->withdrawn) {
      sibling_.forget_question(subject_of(each));
      if (each.target == notice(Notice::restarting, {})) end_restart();
    }
    for (const Membership& each : changes->announced) {
      const Ipv4Address peer = subject_of(each);
      if (each.target == notice(Notice::lost_peer, peer)) sibling_.questions_[peer] = now_;
      if (const auto ago = age_of_early_loss(each.target); ago && sibling_.questions_.contains(peer))
        sibling_.gone_by_[peer] = now_ - *ago;
      if (each.target == notice(Notice::covered_peer, peer) && sibling_.lost_.contains(peer))
        sibling_.covered_.insert(peer);
      if (each.target == notice(Notice::lost_client, peer)) sibling_.asked_clients_.insert(peer);
      if (each.target == notice(Notice::covered_client, peer)) sibling_.covered_clients_[peer] = true;
      if (each.target == notice(Notice::client_covered_inside, peer)) sibling_.covered_clients_[peer] = false;
      if (each.target == notice(Notice::restarting, {})) sibling_.is_it_restarting_ = true;
      if (each.target == notice(Notice::share_wanted, {})) sibling_.wants_share_ = true;
      if (each.target == notice(Notice::share_lent, {}))
        sibling_.share_ours_until_ = sibling_.share_asked_at_ + kLoanTime;
      if (each.target == notice(Notice::joined_border, {})) {
        sibling_.its_joined_ = std::exchange(sibling_.named_joined_, {});
        sibling_.has_joined_changed_ = true;
      } else if (each.target == notice(Notice::joined_border, peer)) {
        sibling_.named_joined_.insert(peer);
      }
    }
    return std::nullopt;
  }

 private:
  void end_restart() { sibling_.has_restart_ended_ |= std::exchange(sibling_.is_it_restarting_, false); }

  Sibling& sibling_;
  Time now_;
};

void Sibling::configure(Time now, const config::Router& own, bool is_running) {
  Listener listener(*this, now);
  if (!is_running || own.own_borders().empty())
    return session_.stop(listener.lend(), {bgp::ErrorCode::deconfigured}, kNever);
  const bool is_first = own.border() == config::BorderId::a;
  bgp::SessionSettings settings = settings_for(own, own.own_borders()[is_first ? 1 : 0], nullptr);
  settings.passive = false;
  session_.configure(listener.lend(), std::move(settings));
  if (session_.idle_until() == kNever) session_.release(now);
}

bool Sibling::on_segment(Time now, const tcp::Segment& segment) {
  Listener listener(*this, now);
  if (has_missed_a_keepalive(now, session_)) silent_until_ = now;
  const auto reception = session_.on_segment(listener.lend(), segment);
  while (session_.read(listener.lend())) continue;
  session_.drop_old_connections();
  return reception != bgp::Session::Reception::unwanted;
}

void Sibling::poll(Time now, tcp::SegmentSink& out) {
  Listener listener(*this, now);
  if (now >= session_.next_deadline()) session_.poll(listener.lend(), out);
}

void Sibling::ask(Time now, Peers lost, absl::FunctionRef<Time(Ipv4Address)> gone_by) {
  std::vector<Ipv4Address> changed;
  std::ranges::set_symmetric_difference(lost, lost_, std::back_inserter(changed));
  lost_ = std::move(lost);
  for (const Ipv4Address peer : changed) {
    send(now, Notice::lost_peer, peer, lost_.contains(peer));
    if (lost_.contains(peer) && gone_by(peer) < now)
      send_membership(now, session_, early_loss(peer, now - gone_by(peer)), true);
  }
}

void Sibling::answer(Time now, absl::FunctionRef<bool(Ipv4Address, Time, Time)> is_covered) {
  for (auto next = questions_.begin(); next != questions_.end();) {
    const auto [peer, asked_at] = *next++;
    if (!is_covered(peer, asked_at, gone_by_.contains(peer) ? gone_by_.at(peer) : asked_at)) continue;
    send(now, Notice::covered_peer, peer, true);
    forget_question(peer);
  }
}

void Sibling::forget_question(Ipv4Address peer) {
  questions_.erase(peer);
  gone_by_.erase(peer);
}

void Sibling::ask_about_client(Time now, Ipv4Address client) {
  const bgp::Channel* channel = session_.established();
  if (channel != nullptr && channel->tcp().writable() != 0) send(now, Notice::lost_client, client, true);
}

void Sibling::cover_client(Time now, Ipv4Address client, bool also_outside) {
  send(now, also_outside ? Notice::covered_client : Notice::client_covered_inside, client, true);
}

void Sibling::name_joined(Time now, Peers joined) {
  if (joined == own_joined_) return;
  own_joined_ = std::move(joined);
  send_joined(now);
}

void Sibling::send_joined(Time now) {
  for (const Ipv4Address border : own_joined_) send(now, Notice::joined_border, border, true);
  send(now, Notice::joined_border, {}, true);
}

// The loan runs from the question, and the lender's pause from its answer, so the pause covers it.
bool Sibling::borrow_share(Time now) {
  const bgp::Channel* channel = session_.established();
  if (now >= share_asked_at_ + kLoanTime / 2 && channel != nullptr && channel->tcp().unacknowledged() == 0) {
    share_asked_at_ = now;
    send(now, Notice::share_wanted, {}, true);
  }
  return now < share_ours_until_;
}

void Sibling::say_restarting(Time now, bool is_restarting) {
  if (std::exchange(are_we_restarting_, is_restarting) != is_restarting)
    send(now, Notice::restarting, {}, is_restarting);
}

bool Sibling::is_settled(Time now) const {
  return session_.established() != nullptr && now >= session_.changed_at() + bgp::kWaitForLateClients;
}

bool Sibling::is_steady(Time now) const {
  return is_settled(now) && !has_missed_a_keepalive(now, session_) &&
         now >= silent_until_ + bgp::kWaitForLateClients;
}

void Sibling::send(Time now, Notice kind, Ipv4Address peer, bool is_announced) {
  send_membership(now, session_, notice(kind, peer), is_announced);
}

}  // namespace perch::border
