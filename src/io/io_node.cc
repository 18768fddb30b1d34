// An I/O node is the gate of some customers. Their frames go
//
//   switch -> Inbound -> Dispatcher -> host,   and   host -> Outbound -> switch.
//
// What is here takes the leader's orders and the hosts' signals to each customer's ownership::Gate, and keeps
// the steering that those three go by in step with what it decides.

#include "io/io_node.h"

#include <spdlog/spdlog.h>

#include "base/archive.h"
#include "io/captures.h"
#include "io/inbound.h"
#include "io/outbound.h"
#include "io/report.h"
#include "node/agenda.h"
#include "node/metrics.h"
#include "node/query.h"
#include "node/restarter.h"
#include "ownership/timing.h"

namespace perch::io {
namespace {

using Kind = ownership::Steering::Kind;
using State = Customer::State;

// A gate that has left relays until no frame has come for a while, or a switch has had ample time to learn.
constexpr Duration kQuiet = 1s;
constexpr Duration kLongestRelay = 10s;

class IoNode final : public node::Member {
 public:
  IoNode(const node::Settings& settings, runtime::Network& network)
      : Member(settings, proto::ROLE_IO, network),
        outbound_(network, settings.bundle_bytes, reachability_.mtus(), dispatcher_, drops_) {}

 private:
  void on_outside(Time now, const Datagram& datagram) override { inbound_.on_datagram(now, datagram); }
  void on_bundle(Time now, const node::Bundle& bundle) override;
  void on_order(Time now, const proto::FromController& order) override;
  void on_peer_message(Time /*now*/, runtime::StreamId stream, Bytes /*message*/) override {
    network().close(stream);
  }
  Time work(Time now, bool liveness_changed) override;
  void report(Time now, proto::Report& report, bool all) override;
  void measure(Metrics& metrics) override;

  void let_out(Time now, const node::Bundle& bundle, std::span<Outbound::Leaver> group);
  void on_relayed(Time now, const node::Bundle& bundle, const wire::Record& record);
  void on_signal(Time now, const node::Bundle& bundle, const wire::Record& record);
  void assign(Time now, const proto::Assign& order);
  void release(Time now, const proto::Release& order);

  Result<nlohmann::json> read_capture(Time now, const proto::Query& query);

  Customer& find_or_add(CustomerId id);
  void attend(Time now, Customer& customer);
  void watch_peers(Customer& customer);
  void follow_steering(Time now, Customer& customer);
  Time retire(Time now, Customer& customer);

  Drops drops_;
  Classifier classifier_;
  Dispatcher dispatcher_{fabric(), drops_};
  Reachability reachability_{settings().self.node, network()};
  Inbound inbound_{fabric(), classifier_, dispatcher_, reachability_, drops_};
  Outbound outbound_;
  std::array<Outbound::Leaver, Outbound::kGroup> leavers_{};
  Captures captures_;
  Interruptions interruptions_;
  absl::flat_hash_map<CustomerId, std::unique_ptr<Customer>> customers_;  // never forgotten
  std::set<CustomerId> held_;                                             // those that are not dropped
  node::Agenda agenda_;
};

void log_new_epoch(const Customer& customer) {
  const Epoch epoch = customer.gate.epoch();
  const bool promoted = epoch != ownership::term_of(epoch);
  const char* usual = epoch == Epoch{} ? "left" : "started";
  spdlog::log(promoted ? spdlog::level::warn : spdlog::level::info,
              "event={} customer={} epoch={} pause_us={}", promoted ? "promoted" : usual, raw(customer.id),
              raw(epoch), customer.gate.last_pause() / 1us);
}

Customer& IoNode::find_or_add(CustomerId id) {
  auto& customer = customers_[id];
  if (!customer)
    customer = std::make_unique<Customer>(ownership::Seat{settings().self.incarnation, id, &fabric()});
  return *customer;
}

// A signal ends a group, so it keeps its place among the frames. A handover relies on that.
void IoNode::on_bundle(Time now, const node::Bundle& bundle) {
  size_t size = 0;
  const auto send_group = [&] { let_out(now, bundle, std::span(leavers_).first(std::exchange(size, 0))); };
  for (Reader in(bundle.records); wire::has_entries(in);) {
    auto& [record, customer, circuit] = leavers_[size];
    if (!wire::read_record(in, record)) {
      drops_.count(Drop::malformed);
      break;
    }
    if (record.header.kind == wire::RecordKind::signal) {
      send_group();
      on_signal(now, bundle, record);
    } else if (record.header.kind == wire::RecordKind::relayed) {
      send_group();
      on_relayed(now, bundle, record);
    } else if (const auto found = customers_.find(record.header.customer); found != customers_.end()) {
      customer = found->second.get();
      customer->prefetch();
      if (++size == leavers_.size()) send_group();
    } else {
      drops_.count(Drop::stale_epoch);
    }
  }
  send_group();
}

void IoNode::let_out(Time now, const node::Bundle& bundle, std::span<Outbound::Leaver> group) {
  outbound_.let_out_group(now, bundle, group);
  for (const auto& [record, customer, circuit] : group) {
    if (wire::is_segment(record.header.kind) && customer->gate.take_stir()) agenda_.wake(customer->id);
  }
}

void IoNode::on_relayed(Time now, const node::Bundle& bundle, const wire::Record& record) {
  const auto found = customers_.find(record.header.customer);
  if (found == customers_.end() || found->second->state == State::dropped)
    return drops_.count(Drop::stale_epoch);
  if (bundle.from_host) return fabric().reject(node::Rejection::wrong_role);
  inbound_.on_relayed(now, *found->second, {record.header.port, record.payload},
                      bundle.from->peer().endpoint.address);
}

void IoNode::on_signal(Time now, const node::Bundle& bundle, const wire::Record& record) {
  const auto signal = load<ownership::Signal>(record.payload);
  if (!signal) return drops_.count(Drop::malformed);
  if (bundle.from_host && std::holds_alternative<ownership::Yield>(*signal))
    return fabric().reject(node::Rejection::wrong_role);
  // Frames that were let out before this must really have left before the gate can say that it has.
  outbound_.flush();
  Customer& customer = find_or_add(record.header.customer);
  if (const auto* left = std::get_if<ownership::Left>(&*signal); left != nullptr && !bundle.from_host)
    inbound_.on_left(now, customer, bundle.from->peer(), *left);
  customer.gate.on_signal(now, bundle.from->peer(), *signal);
  attend(now, customer);
}

void IoNode::on_order(Time now, const proto::FromController& order) {
  dispatcher_.set_format(format());
  if (order.has_assign()) assign(now, order.assign());
  if (order.has_release()) release(now, order.release());
  if (order.has_switches()) reachability_.set_switches(now, order.switches());
  if (order.has_query()) answer(order.query().id(), node::to_text(read_capture(now, order.query())));
}

void IoNode::assign(Time now, const proto::Assign& order) {
  Customer& customer = find_or_add(CustomerId{order.customer()});
  const ownership::Term term = ownership::from_proto(order.term());
  if (customer.state == State::deleted || term.members.epoch < customer.gate.latest_term()) return;

  const auto config = config_in(order);
  if (config && config->revision > customer.attachment.revision()) {
    if (customer.state != State::dropped) classifier_.remove(customer);
    customer.attachment = Attachment(*config);
    classifier_.add(customer);
  } else if (customer.state == State::dropped) {
    // The leader takes this for the answer to an Assign that it sent without config, and sends that.
    return report_soon(customer.id);
  }
  customer.state = State::assigned;
  customer.term = order.term().SerializeAsString();
  held_.insert(customer.id);
  if (order.captured()) captures_.keep(now, customer);
  customer.gate.assign(
      now, term, order.has_outage_ms() ? std::optional<Duration>(order.outage_ms() * 1ms) : std::nullopt);
  watch_peers(customer);
  attend(now, customer);
}

void IoNode::release(Time now, const proto::Release& order) {
  Customer& customer = find_or_add(CustomerId{order.customer()});
  report_soon(customer.id);
  if (customer.state == State::dropped || customer.state == State::deleted) return;
  if (order.deleted()) {
    customer.state = State::deleted;
    customer.drop_by = now + ownership::kLeaveTaking;
  } else if (customer.state == State::assigned && customer.gate.release(Epoch{order.started_epoch()})) {
    customer.state = State::released;
    customer.drop_by = now + kLongestRelay;
    customer.drop_at = {};
  }
  attend(now, customer);
}

Result<nlohmann::json> IoNode::read_capture(Time now, const proto::Query& query) {
  Customer& customer = find_or_add(CustomerId{query.customer()});
  if (!captures_.keep(now, customer))
    return fail("{} runs {} captures already", settings().self.node, Captures::kMost);
  return Captures::read(now, customer, query);
}

Time IoNode::work(Time now, bool liveness_changed) {
  outbound_.flush();
  const Time probe_at = reachability_.poll(now);
  if (reachability_.take_change_of_mtus()) fabric().set_switch_mtus(reachability_.mtus());
  if (liveness_changed) agenda_.wake(held_);
  for (const CustomerId id : agenda_.take_due(now)) attend(now, *customers_.at(id));
  return std::min({inbound_.poll(now), dispatcher_.poll(now), agenda_.next(), captures_.poll(now), probe_at});
}

void IoNode::attend(Time now, Customer& customer) {
  const Epoch epoch = customer.gate.epoch();
  const Time retire_at = retire(now, customer);
  const Time gate_at = customer.gate.poll(now);
  interruptions_.note(now, customer.id, customer.gate.steering(), fabric(), customer.seen);
  if (customer.gate.epoch() != epoch) {
    log_new_epoch(customer);
    watch_peers(customer);
  }
  follow_steering(now, customer);

  agenda_.set(customer.id, std::min(gate_at, retire_at));

  if (std::string news = report_of(customer).SerializeAsString(); news != customer.reported) {
    customer.reported = std::move(news);
    report_soon(customer.id);
  }
}

void IoNode::watch_peers(Customer& customer) {
  std::vector<node::Watch> watches;
  for (const ownership::Process& peer : customer.gate.peers()) watches.push_back(fabric().watch(peer));
  customer.watches = std::move(watches);
}

void IoNode::follow_steering(Time now, Customer& customer) {
  const ownership::Steering steering = customer.gate.steering();
  if (customer.steering == Kind::closed && steering.kind == Kind::open) Inbound::on_opened(now, customer);
  customer.steering = customer.state == State::dropped ? Kind::closed : steering.kind;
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
  if (customer.data != before) dispatcher_.reclaim(now, customer);
}

// Drops a customer that is needed here no longer, when its time has come.
Time IoNode::retire(Time now, Customer& customer) {
  if (customer.state == State::assigned || customer.state == State::dropped) return kNever;
  if (customer.state == State::deleted) {
    customer.drop_at = customer.gate.has_speaker() ? customer.drop_by : now;
  } else if (now >= customer.drop_at && customer.steering == Kind::relay) {
    const bool quiet = customer.drop_at != Time{} && customer.packets == 0;
    if (!quiet) customer.drop_at = std::min(now + kQuiet, customer.drop_by);
    customer.packets = 0;
  }
  if (now < customer.drop_at) return customer.drop_at;

  if (customer.state == State::deleted) customer.gate.release(Epoch{~0u});
  classifier_.remove(customer);
  customer.attachment = {};
  customer.state = State::dropped;
  customer.watches.clear();
  held_.erase(customer.id);
  return kNever;
}

void IoNode::measure(Metrics& metrics) {
  Member::measure(metrics);
  interruptions_.measure(metrics);
  dispatcher_.measure(metrics);
  reachability_.measure(metrics);
  metrics.add_each(node::kPacketsDropped, drops_.counts(), "reason", kDropNames);
  metrics.add({"frames_admitted_total", "Frames that came from outside for a customer."},
              inbound_.admitted());
  metrics.add({"gates", "Customers that this I/O node holds."}, held_.size());
}

void IoNode::report(Time now, proto::Report& report, bool all) {
  reachability_.report(report);
  std::set<CustomerId> customers = take_changed();
  if (all) {
    customers.insert(held_.begin(), held_.end());
    (*report.mutable_counters())["stand_ins"] = interruptions_.stand_ins();
    (*report.mutable_counters())["recalls"] = dispatcher_.recalls();
    for (size_t i = 0; i < kDropNames.size(); ++i) {
      (*report.mutable_counters())[fmt::format("dropped_{}", kDropNames[i])] = drops_.counts()[i];
    }
  }
  for (const CustomerId id : customers) {
    Customer& customer = *customers_.at(id);
    proto::GateReport& entry = *report.add_gates() = report_of(customer);
    if (report.complete() && customer.state == State::assigned)
      entry.mutable_term()->ParseFromString(customer.term);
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
