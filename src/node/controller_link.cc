#include "node/controller_link.h"

#include "node/notebook.h"

namespace perch::node {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kRetry = 200ms;

// With no word from a leader, streams are opened afresh: a partition leaves them half open or backed off. The
// leader's own is spared for longer, as it may only be busy.
constexpr int kTicksUntilRefresh = 4;
constexpr int kTicksUntilLeaderLost = 15;
constexpr Duration kYoungStream = 700ms;

// A relay is asked for once a fresh stream to the leader has had its chance too. It is used until a direct
// stream works again, which is tried now and then.
constexpr int kTicksUntilRelay = kTicksUntilLeaderLost + kTicksUntilRefresh;
constexpr Duration kRetryDirect = 10s;

// A leader that falls silent again and again is overloaded, and each fresh stream costs it a handshake and
// a complete report. So patience doubles with each time that it was given up, until it has been steady.
constexpr int kMostPatience = 4;
constexpr Duration kSteady = 10s;

// A controller whose machine takes a stream and that does not answer may be slow, and a fresh stream would go
// to the back of its queue. So each such stream is given twice as long as the last. One that was not taken is
// lost in a partition, and is tried again as often as ever.
constexpr int kMostSlowness = 16;

constexpr size_t kMaxControllers = 64;  // with all that have been replaced while this node ran
constexpr size_t kMaxBacklogBytes = 4 << 20;

void update_outage(Time now, proto::Assign& order) {
  if (!order.has_outage_ms()) return;
  const Duration since = now - std::clamp(Time{order.outage_at_ns() * 1ns}, now - 24h, now);
  order.set_outage_ms(static_cast<uint32_t>(std::min<int64_t>(order.outage_ms() + since / 1ms, UINT32_MAX)));
}

}  // namespace

ControllerLink::ControllerLink(proto::Hello hello, const std::vector<Endpoint>& controllers,
                               runtime::Network& network, std::shared_ptr<Notebook> notebook)
    : network_(network), notebook_(std::move(notebook)) {
  *hello_.mutable_hello() = std::move(hello);
  for (const Endpoint endpoint : controllers) controllers_.push_back({endpoint});
  if (proto::Notes notes; notebook_ && notes.ParseFromString(notebook_->read())) {
    roster_ = notes.roster();
    *hello_.mutable_hello()->mutable_revoked_tokens() = notes.revoked_tokens();
  }
}

ControllerLink::~ControllerLink() {
  for (const Controller& controller : controllers_) {
    if (controller.stream != runtime::StreamId{}) network_.close(controller.stream);
  }
}

bool ControllerLink::owns(runtime::StreamId stream) const {
  return std::ranges::count(controllers_, stream, &Controller::stream) != 0;
}

std::optional<proto::FromController> ControllerLink::on_message(runtime::StreamId stream, Bytes message) {
  const security::Identity* peer = network_.identity(stream);
  if (peer != nullptr && peer->role != security::NodeRole::controller) return std::nullopt;
  proto::FromController parsed;
  if (!parsed.ParseFromArray(message.data(), static_cast<int>(message.size()))) return std::nullopt;
  controller_at(stream).has_answered = true;
  if (parsed.has_leader()) {
    controller_at(stream).follows = true;
    learn_of({parsed.leader().address()});
  }
  for (const uint32_t address : parsed.lead().controllers()) learn_of({address});
  if (parsed.has_lead() && parsed.lead().generation() >= generation_) {
    // The same leader by another way. Its older orders must not come in behind the newer.
    if (has_leader() && stream != leader_ && parsed.lead().generation() == generation_)
      reconnect(network_.now(), controller_at(leader_));
    new_leader_ |= stream != leader_ || parsed.lead().generation() > generation_;
    generation_ = parsed.lead().generation();
    hello_.mutable_hello()->set_era_id(parsed.lead().era_id());
    remember(parsed.lead());
    lead_sent_at_ns_ = parsed.lead().sent_at_ns();
    leader_ = stream;
  }
  if (stream != leader_) return std::nullopt;
  if (parsed.has_committed()) {
    *hello_.mutable_hello()->mutable_committed() = parsed.committed();
  } else if (parsed.has_lead()) {
    hello_.mutable_hello()->clear_committed();  // this leader may be of another history
  }
  if (silent_ticks_ >= kTicksUntilRefresh * patience_) patience_ = std::min(2 * patience_, kMostPatience);
  silent_ticks_ = 0;
  if (parsed.has_report_request()) lead_sent_at_ns_ = parsed.report_request().sent_at_ns();
  if (parsed.has_assign()) update_outage(network_.now(), *parsed.mutable_assign());
  return parsed;
}

// A controller that has been replaced may be at a new address.
void ControllerLink::learn_of(Ipv4Address address) {
  const Endpoint endpoint{address, controllers_.front().endpoint.port};
  if (controllers_.size() < kMaxControllers &&
      std::ranges::count(controllers_, endpoint, &Controller::endpoint) == 0)
    controllers_.push_back({endpoint});
}

// Also the revocations that a later leader leaves out, since it may have lost them.
void ControllerLink::remember(const proto::Lead& lead) {
  auto& known = *hello_.mutable_hello()->mutable_revoked_tokens();  // in order
  const int known_before = known.size();
  for (const uint64_t token : lead.revoked_tokens()) {
    const auto place = std::lower_bound(known.begin(), known.end(), token) - known.begin();
    if (place < known.size() && known[static_cast<int>(place)] == token) continue;
    known.Add(token);
    std::rotate(known.begin() + place, known.end() - 1, known.end());
  }
  const bool is_new_roster =
      lead.has_roster() && lead.roster().SerializeAsString() != roster_.SerializeAsString();
  if (is_new_roster) roster_ = lead.roster();
  if (!notebook_ || (!is_new_roster && known.size() == known_before)) return;
  proto::Notes notes;
  *notes.mutable_roster() = roster_;
  *notes.mutable_revoked_tokens() = known;
  notebook_->write(notes.SerializeAsString());
}

ControllerLink::Controller& ControllerLink::controller_at(runtime::StreamId stream) {
  return *std::ranges::find(controllers_, stream, &Controller::stream);
}

void ControllerLink::on_closed(Time now, runtime::StreamId stream) {
  Controller& controller = controller_at(stream);
  controller.stream = {};
  controller.follows = false;
  if (stream == relay_) relay_ = {};
  controller.connect_at = now + kRetry;
  if (stream == leader_) leader_ = {};
}

Time ControllerLink::poll(Time now) {
  if (now < tick_at_) return tick_at_;
  if (++silent_ticks_ >= kTicksUntilRefresh) troubled_at_ = now;
  if (now - troubled_at_ > kSteady) {
    patience_ = 1;
    for (Controller& controller : controllers_) controller.slowness = 1;
  }
  if (silent_ticks_ >= kTicksUntilRelay * patience_ && relay_ == runtime::StreamId{}) ask_for_relay(now);
  for (Controller& controller : controllers_) {
    const bool closed = controller.stream == runtime::StreamId{};
    if (closed ? now >= controller.connect_at : is_stale(now, controller)) reconnect(now, controller);
  }
  // To be called a little late does not slow the ticks.
  return tick_at_ = (now < tick_at_ + kTick / 2 ? tick_at_ : now) + kTick;
}

void ControllerLink::ask_for_relay(Time now) {
  for (size_t n = 0; n < controllers_.size(); ++n) {
    // Nodes begin with different followers, so that those share the work.
    const size_t turn = hello_.hello().process().address() + relay_turn_++;
    Controller& controller = controllers_[turn % controllers_.size()];
    if (!controller.follows) continue;
    proto::FromNode request;
    request.mutable_relay();
    network_.send(relay_ = controller.stream, bytes_of(request.SerializeAsString()));
    controller.connected_at = now;
    return;
  }
}

bool ControllerLink::is_awaited(const Controller& controller) const {
  return controller.stream != runtime::StreamId{} && !controller.has_answered &&
         network_.is_connected(controller.stream);
}

bool ControllerLink::is_stale(Time now, const Controller& controller) const {
  const bool may_be_direct =
      has_leader() && leader_ == relay_ && controller.stream != relay_ && !controller.follows;
  if (may_be_direct && now - controller.connected_at >= kRetryDirect) return true;
  const int limit = controller.stream == leader_ ? kTicksUntilLeaderLost : kTicksUntilRefresh;
  const int waits = is_awaited(controller) ? std::max(patience_, controller.slowness) : patience_;
  return silent_ticks_ >= limit * patience_ && now - controller.connected_at >= kYoungStream * waits;
}

void ControllerLink::reconnect(Time now, Controller& controller) {
  if (is_awaited(controller)) controller.slowness = std::min(2 * controller.slowness, kMostSlowness);
  if (controller.stream != runtime::StreamId{}) network_.close(controller.stream);
  if (controller.stream == leader_) leader_ = {};
  if (controller.stream == relay_) relay_ = {};
  controller.follows = controller.has_answered = false;
  controller.stream = network_.connect(controller.endpoint);
  controller.connected_at = now;
  hello_.mutable_hello()->set_generation(generation_);
  network_.send(controller.stream, bytes_of(hello_.SerializeAsString()));
}

bool ControllerLink::can_send() const {
  return leader_ != runtime::StreamId{} && network_.backlog(leader_) < kMaxBacklogBytes;
}

void ControllerLink::send(const proto::FromNode& message) {
  if (can_send()) network_.send(leader_, bytes_of(message.SerializeAsString()));
}

void ControllerLink::send_report(proto::Report report) {
  report.set_sent_at_ns(network_.now().time_since_epoch() / 1ns);
  report.set_lead_sent_at_ns(lead_sent_at_ns_);
  if (report.complete()) {
    report.set_running_for_s(static_cast<uint32_t>((network_.now() - started_at_) / 1s));
    report.mutable_io_nodes()->MergeFrom(roster_.io_nodes());
  }
  proto::FromNode message;
  *message.mutable_report() = std::move(report);
  send(message);
}

}  // namespace perch::node
