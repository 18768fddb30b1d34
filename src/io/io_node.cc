#include "io/io_node.h"

#include <spdlog/spdlog.h>

#include "base/archive.h"
#include "io/frame_path.h"
#include "node/agenda.h"
#include "node/metrics.h"
#include "node/query.h"
#include "node/restarter.h"
#include "ownership/timing.h"

namespace perch::io {
namespace {

using Kind = ownership::Steering::Kind;
using Standing = Customer::Standing;

// A gate that has left relays until no frame has come for a while, or a switch has had ample time to learn.
constexpr Duration kQuiet = 1s;
constexpr Duration kLongestRelay = 10s;
constexpr Duration kStandInLogGap = 1s;

constexpr size_t kMaxCaptures = 16;

class IoNode final : public node::Member {
 public:
  IoNode(const node::Settings& settings, runtime::Network& network)
      : Member(settings, proto::ROLE_IO, network), path_(fabric(), settings.bundle_bytes, network) {}

 private:
  void on_outside(Time now, const Datagram& datagram) override { path_.inbound(now, datagram); }
  void on_bundle(Time now, const node::Bundle& bundle) override;
  void on_order(Time now, const proto::FromController& order) override;
  void on_peer_message(Time /*now*/, runtime::StreamId stream, Bytes /*message*/) override {
    network().close(stream);
  }
  Time work(Time now, bool liveness_changed) override;
  void report(Time now, proto::Report& report, bool all) override;
  void measure(Metrics& metrics) override;

  void let_out(Time now, const node::Bundle& bundle, std::span<FramePath::Departure> group);
  void on_relayed(Time now, const node::Bundle& bundle, const wire::Record& record);
  void on_signal(Time now, const node::Bundle& bundle, const wire::Record& record);
  void assign(Time now, const proto::Assign& order);
  void release(Time now, const proto::Release& order);

  Result<nlohmann::json> read_capture(Time now, const proto::Query& query);
  bool keep_capturing(Time now, Customer& customer);
  Time end_captures(Time now);

  Customer& find_or_add(CustomerId id);
  void attend(Time now, Customer& customer);
  void watch_peers(Customer& customer);
  void note_stand_in(Time now, Customer& customer);
  void follow_steering(Time now, Customer& customer);
  Time linger(Time now, Customer& customer);

  FramePath path_;
  std::array<FramePath::Departure, FramePath::kGroup> departures_{};
  Interruptions interruptions_;
  absl::flat_hash_map<CustomerId, std::unique_ptr<Customer>> customers_;  // never forgotten
  std::set<CustomerId> held_;                                             // those that are not dropped
  node::Agenda agenda_;
  uint64_t stand_ins_ = 0;
  Time next_stand_in_log_{};
  std::vector<Customer*> captured_;
};

proto::GateReport report_of(const Customer& customer) {
  proto::GateReport report;
  report.set_customer(raw(customer.id));
  report.set_state(customer.standing == Standing::dropped ? proto::GateReport::STATE_DROPPED
                   : customer.gate.epoch() != Epoch{}     ? proto::GateReport::STATE_OPEN
                   : customer.steering == Kind::relay     ? proto::GateReport::STATE_RELAYING
                                                          : proto::GateReport::STATE_WAITING);
  report.set_epoch(raw(customer.gate.epoch()));
  report.set_term_epoch(raw(customer.gate.latest_term()));
  report.set_assigned_revision(raw(customer.attachment.revision()));
  report.set_failover_us(static_cast<uint32_t>(std::min<Duration>(customer.gate.last_failover(), 1h) / 1us));
  report.set_pause_us(static_cast<uint32_t>(customer.gate.last_pause() / 1us));
  for (std::string& node : customer.gate.waiting_for()) report.add_waiting_for(std::move(node));
  return report;
}

Customer& IoNode::find_or_add(CustomerId id) {
  auto& customer = customers_[id];
  if (!customer)
    customer = std::make_unique<Customer>(ownership::Seat{settings().self.incarnation, id, &fabric()});
  return *customer;
}

void IoNode::on_bundle(Time now, const node::Bundle& bundle) {
  size_t size = 0;
  const auto send_group = [&] { let_out(now, bundle, std::span(departures_).first(std::exchange(size, 0))); };
  for (Reader in(bundle.records); wire::has_entries(in);) {
    auto& [record, customer, circuit] = departures_[size];
    if (!wire::read_record(in, record)) {
      path_.drop(Drop::malformed);
      break;
    }
    if (record.header.kind == wire::RecordKind::signal || record.header.kind == wire::RecordKind::relayed) {
      send_group();
      record.header.kind == wire::RecordKind::signal ? on_signal(now, bundle, record)
                                                     : on_relayed(now, bundle, record);
    } else if (const auto found = customers_.find(record.header.customer); found != customers_.end()) {
      customer = found->second.get();
      customer->prefetch();
      if (++size == departures_.size()) send_group();
    } else {
      path_.drop(Drop::stale_epoch);
    }
  }
  send_group();
}

void IoNode::let_out(Time now, const node::Bundle& bundle, std::span<FramePath::Departure> group) {
  path_.outbound(now, bundle, group);
  for (const auto& [record, customer, circuit] : group) {
    if (wire::is_segment(record.header.kind) && customer->gate.take_stir()) agenda_.wake(customer->id);
  }
}

void IoNode::on_relayed(Time now, const node::Bundle& bundle, const wire::Record& record) {
  const auto found = customers_.find(record.header.customer);
  if (found == customers_.end() || found->second->standing == Standing::dropped)
    return path_.drop(Drop::stale_epoch);
  if (bundle.from_host) return fabric().reject(node::Rejection::wrong_role);
  path_.relayed(now, *found->second, {record.header.port, record.payload},
                bundle.from->peer().endpoint.address);
}

void IoNode::on_signal(Time now, const node::Bundle& bundle, const wire::Record& record) {
  const auto signal = load<ownership::Signal>(record.payload);
  if (!signal) return path_.drop(Drop::malformed);
  if (bundle.from_host && std::holds_alternative<ownership::Yield>(*signal))
    return fabric().reject(node::Rejection::wrong_role);
  // Frames that were let out before this must really have left before the gate can say that it has.
  path_.flush();
  Customer& customer = find_or_add(record.header.customer);
  if (const auto* left = std::get_if<ownership::Left>(&*signal); left != nullptr && !bundle.from_host)
    path_.on_left(now, customer, bundle.from->peer(), *left);
  customer.gate.on_signal(now, bundle.from->peer(), *signal);
  attend(now, customer);
}

void IoNode::on_order(Time now, const proto::FromController& order) {
  path_.allow_parking(format() >= kParkingFormat);
  if (order.has_assign()) assign(now, order.assign());
  if (order.has_release()) release(now, order.release());
  if (order.has_query()) answer(order.query().id(), node::to_text(read_capture(now, order.query())));
}

void IoNode::assign(Time now, const proto::Assign& order) {
  Customer& customer = find_or_add(CustomerId{order.customer()});
  const ownership::Term term = ownership::from_proto(order.term());
  if (customer.standing == Standing::deleted || term.members.epoch < customer.gate.latest_term()) return;

  const auto config = config_in(order);
  if (config && config->revision > customer.attachment.revision()) {
    if (customer.standing != Standing::dropped) path_.classifier().remove(customer);
    customer.attachment = Attachment(*config);
    path_.classifier().add(customer);
  } else if (customer.standing == Standing::dropped) {
    // The leader takes this for the answer to an Assign that it sent without config, and sends that.
    return report_soon(customer.id);
  }
  customer.standing = Standing::assigned;
  held_.insert(customer.id);
  if (order.captured()) keep_capturing(now, customer);
  customer.gate.assign(
      now, term, order.has_outage_ms() ? std::optional<Duration>(order.outage_ms() * 1ms) : std::nullopt);
  watch_peers(customer);
  attend(now, customer);
}

void IoNode::release(Time now, const proto::Release& order) {
  Customer& customer = find_or_add(CustomerId{order.customer()});
  report_soon(customer.id);
  if (customer.standing == Standing::dropped || customer.standing == Standing::deleted) return;
  if (order.deleted()) {
    customer.standing = Standing::deleted;
    customer.drop_by = now + ownership::kLeaveTaking;
  } else if (customer.standing == Standing::assigned && customer.gate.release(Epoch{order.started_epoch()})) {
    customer.standing = Standing::released;
    customer.drop_by = now + kLongestRelay;
    customer.drop_at = {};
  }
  attend(now, customer);
}

Result<nlohmann::json> IoNode::read_capture(Time now, const proto::Query& query) {
  Customer& customer = find_or_add(CustomerId{query.customer()});
  if (!keep_capturing(now, customer))
    return fail("{} runs {} captures already", settings().self.node, kMaxCaptures);
  auto arguments = node::arguments_of(query);
  const bool has_start = arguments["from"].is_number_unsigned();
  return customer.capture->read(now,
                                has_start ? std::optional(arguments["from"].get<uint64_t>()) : std::nullopt);
}

bool IoNode::keep_capturing(Time now, Customer& customer) {
  if (!customer.capture) {
    if (captured_.size() == kMaxCaptures) return false;
    customer.capture = std::make_unique<Capture>(now);
    captured_.push_back(&customer);
  }
  customer.capture->renew(now);
  return true;
}

Time IoNode::end_captures(Time now) {
  Time next = kNever;
  std::erase_if(captured_, [&](Customer* customer) {
    if (now >= customer->capture->ends_at()) customer->capture.reset();
    if (customer->capture) next = std::min(next, customer->capture->ends_at());
    return !customer->capture;
  });
  return next;
}

Time IoNode::work(Time now, bool liveness_changed) {
  path_.flush();
  if (liveness_changed) agenda_.wake(held_);
  for (const CustomerId id : agenda_.take_due(now)) attend(now, *customers_.at(id));
  return std::min({path_.poll(now), agenda_.next(), end_captures(now)});
}

void IoNode::attend(Time now, Customer& customer) {
  const Epoch epoch = customer.gate.epoch();
  const Time linger_at = linger(now, customer);
  const Time gate_at = customer.gate.poll(now);
  interruptions_.note(now, customer.gate.steering(), fabric(), customer.seen);
  if (const Epoch next = customer.gate.epoch(); next != epoch) {
    const bool promoted = next != ownership::term_of(next);
    spdlog::log(promoted ? spdlog::level::warn : spdlog::level::info,
                "event={} customer={} epoch={} pause_us={}",
                promoted          ? "promoted"
                : next == Epoch{} ? "left"
                                  : "started",
                raw(customer.id), raw(next), customer.gate.last_pause() / 1us);
    watch_peers(customer);
  }
  note_stand_in(now, customer);
  follow_steering(now, customer);

  agenda_.set(customer.id, std::min(gate_at, linger_at));

  if (std::string state = report_of(customer).SerializeAsString(); state != customer.reported) {
    customer.reported = std::move(state);
    report_soon(customer.id);
  }
}

void IoNode::watch_peers(Customer& customer) {
  std::vector<node::Watch> watches;
  for (const ownership::Process& peer : customer.gate.peers()) watches.push_back(fabric().watch(peer));
  customer.watches = std::move(watches);
}

// One stall of a host starts one for each of its customers, and a busy host stalls often.
void IoNode::note_stand_in(Time now, Customer& customer) {
  const ownership::Steering steering = customer.gate.steering();
  if (std::exchange(customer.has_stand_in, steering.stand_in != nullptr) || !customer.has_stand_in) return;
  ++stand_ins_;
  if (now < next_stand_in_log_) return;
  next_stand_in_log_ = now + kStandInLogGap;
  spdlog::info("event=standing_in customer={} epoch={} owner={} shadow={} total={}", raw(customer.id),
               raw(steering.epoch), steering.owner->node, steering.stand_in->node, stand_ins_);
}

void IoNode::follow_steering(Time now, Customer& customer) {
  const ownership::Steering steering = customer.gate.steering();
  if (customer.steering == Kind::closed && steering.kind == Kind::open) FramePath::open(now, customer);
  customer.steering = customer.standing == Standing::dropped ? Kind::closed : steering.kind;
  if (customer.steering == Kind::closed || customer.steering == Kind::hold) return;

  const auto link_to = [&](const ownership::Process& peer) {
    node::Watch watch = fabric().watch(peer);
    if (std::ranges::count(customer.watches, watch) == 0) customer.watches.push_back(watch);
    return watch.get();
  };
  const Customer::Target before = customer.data;
  customer.data = customer.control = {link_to(*steering.owner), steering.epoch};
  if (steering.stand_in != nullptr)
    customer.data = {link_to(*steering.stand_in), ownership::promoted(steering.epoch)};
  if (customer.data != before) path_.reclaim(now, customer);
}

// Drops a customer that is needed here no longer, when its time has come.
Time IoNode::linger(Time now, Customer& customer) {
  if (customer.standing == Standing::assigned || customer.standing == Standing::dropped) return kNever;
  if (customer.standing == Standing::deleted) {
    customer.drop_at = customer.gate.has_speaker() ? customer.drop_by : now;
  } else if (now >= customer.drop_at && customer.steering == Kind::relay) {
    const bool quiet = customer.drop_at != Time{} && customer.packets == 0;
    if (!quiet) customer.drop_at = std::min(now + kQuiet, customer.drop_by);
    customer.packets = 0;
  }
  if (now < customer.drop_at) return customer.drop_at;

  if (customer.standing == Standing::deleted) customer.gate.release(Epoch{~0u});
  path_.classifier().remove(customer);
  customer.attachment = {};
  customer.standing = Standing::dropped;
  customer.watches.clear();
  held_.erase(customer.id);
  return kNever;
}

void IoNode::measure(Metrics& metrics) {
  Member::measure(metrics);
  interruptions_.measure(metrics);
  metrics.add_each(node::kPacketsDropped, path_.drops(), "reason", kDropNames);
  metrics.add({"frames_admitted_total", "Frames that came from outside for a customer."}, path_.admitted());
  metrics.add({"recalls_total", "Times that a host needed parked frames whole."}, path_.recalls());
  metrics.add({"frames_reclaimed_total", "Frames that one host left unanswered, and that went to another."},
              path_.reclaimed());
  metrics.add({"held_bytes", "Of frames that wait for a handover or a busy host."}, path_.held_bytes());
  metrics.add({"gates", "Customers that this I/O node holds."}, held_.size());
}

void IoNode::report(Time now, proto::Report& report, bool all) {
  std::set<CustomerId> customers = take_changed();
  if (all) {
    customers.insert(held_.begin(), held_.end());
    (*report.mutable_counters())["stand_ins"] = stand_ins_;
    (*report.mutable_counters())["recalls"] = path_.recalls();
    for (size_t i = 0; i < kDropNames.size(); ++i) {
      (*report.mutable_counters())[fmt::format("dropped_{}", kDropNames[i])] = path_.drops()[i];
    }
  }
  for (const CustomerId id : customers) {
    Customer& customer = *customers_.at(id);
    proto::GateReport& entry = *report.add_gates() = report_of(customer);
    entry.set_packets_per_s(customer.meter.per_s(now, customer.packets));
  }
}

}  // namespace

std::unique_ptr<runtime::Node> make_io_node(const node::Settings& settings, runtime::Network& network) {
  return node::restart_when_fenced(settings, [&network](const node::Settings& current) {
    return std::make_unique<IoNode>(current, network);
  });
}

}  // namespace perch::io
