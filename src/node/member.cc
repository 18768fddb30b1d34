#include "node/member.h"

#include "base/tagged_archive.h"
#include "ownership/timing.h"

namespace perch::node {
namespace {

constexpr Duration kReportGap = 2ms;
using ownership::kReportInterval;
constexpr Duration kFiguresInterval = 1s;

proto::Hello hello_of(const Settings& settings, proto::Role role) {
  proto::Hello hello;
  to_proto(settings.self, *hello.mutable_process());
  hello.set_role(role);
  hello.set_rack(settings.rack);
  hello.set_machine(settings.machine);
  hello.set_capacity_pps(settings.capacity_pps);
  hello.set_memory_bytes(room_for_sandboxes(settings.memory_bytes));
  for (const MemoryPool& pool : settings.memory_pools) {
    proto::HostMemory::Pool& entry = *hello.mutable_memory()->add_pools();
    entry.set_id(pool.id);
    entry.set_bytes(pool.bytes);
  }
  if (settings.is_memory_configured) hello.mutable_memory()->set_configured_bytes(settings.memory_bytes);
  hello.set_oldest_format(raw(settings.formats.oldest));
  hello.set_newest_format(raw(settings.formats.newest));
  hello.set_certificate_ends_at(settings.certificate_ends_at);
  hello.set_build(settings.build);
  hello.set_has_border_changes(true);
  hello.set_fast_path(settings.fast_path);
  hello.set_fast_path_reason(settings.fast_path_reason);
  hello.set_solo_for(raw(settings.solo_for));
  if (settings.previous_crash) {
    hello.mutable_crash()->set_incarnation(raw(settings.previous_crash->incarnation));
    hello.mutable_crash()->set_customer(raw(settings.previous_crash->customer));
  }
  return hello;
}

void vouch_for_all_in(const proto::Assign& order, Fabric& fabric) {
  const auto vouch = [&](const proto::Process& message) {
    const ownership::Process process = ownership::from_proto(message);
    fabric.vouch(process.incarnation, process.endpoint);
  };
  const auto vouch_for_members = [&](const proto::Members& members) {
    for (const proto::Process* process :
         {&members.gate(), &members.owner(), &members.shadow(), &members.standby()})
      vouch(*process);
  };
  vouch_for_members(order.term().members());
  std::ranges::for_each(order.term().earlier(), vouch_for_members);
  vouch(order.serving());
  vouch(order.copy_from());
  std::ranges::for_each(order.learners(), vouch);
}

}  // namespace

Member::Member(const Settings& settings, proto::Role role, runtime::Network& network)
    : settings_(settings),
      role_(role),
      network_(network),
      fabric_(settings.self, settings.bundle_bytes, network, settings.introducer),
      controllers_(hello_of(settings, role), settings.controllers, network, settings.notebook) {
  fabric_.set_linger(settings.linger);
}

void Member::on_datagrams(runtime::Socket socket, std::span<const Datagram> datagrams) {
  for (const Datagram& datagram : datagrams) {
    // Read for each one, so that a pause in mid-batch cannot let expired frames out.
    const Time now = network_.now();
    fabric_.note_progress(now);
    if (socket == runtime::Socket::outside) {
      // What has waited out a long pause was given up by its sender, and may no longer have the same route.
      if (now - polled_at_ <= ownership::kExpiry) on_outside(now, datagram);
    } else if (const auto bundle = fabric_.receive(now, datagram)) {
      on_bundle(now, *bundle);
    }
  }
  if (socket != runtime::Socket::outside) return;
  after_outside();
  if (settings_.note_arrival && !datagrams.empty()) settings_.note_arrival(network_.now(), datagrams.back());
}

void Member::on_message(runtime::StreamId stream, Bytes message) {
  const Time now = network_.now();
  fabric_.note_progress(now);
  if (!controllers_.owns(stream)) return on_peer_message(now, stream, message);

  const auto order = controllers_.on_message(stream, message);
  if (!order) return;
  window_.on_message(*order);
  if (order->has_lead()) on_lead(now, order->lead());
  if (order->has_assign()) vouch_for_all_in(order->assign(), fabric_);
  if (order->has_trials()) on_trials(order->trials());
  if (const auto bundle = order->has_signal() ? fabric_.receive(order->signal()) : std::nullopt)
    on_bundle(now, *bundle);
  report_wanted_ |= order->has_report_request();
  on_order(now, *order);
}

void Member::on_trials(const proto::Trials& trials) {
  for (const auto* peers : {&trials.on_fabric(), &trials.hosts()}) {
    for (const proto::Process& peer : *peers)
      fabric_.vouch(Incarnation{peer.incarnation()}, ownership::from_proto(peer).endpoint);
  }
  std::vector<Watch> watches;
  for (const proto::Process& peer : trials.on_fabric())
    watches.push_back(fabric_.watch(ownership::from_proto(peer)));
  trials_ = std::move(watches);
  report_wanted_ = true;
}

void Member::on_lead(Time now, const proto::Lead& lead) {
  for (const uint64_t fenced : lead.fenced()) {
    fenced_ |= Incarnation{fenced} == settings_.self.incarnation;
    fabric_.declare_gone(Incarnation{fenced});
  }
  filter_.on_lead(lead);
  if (departure_) departure_->on_lead(now, lead.drain());
  const Format format =
      std::clamp(format_or(lead.format(), Format{}), settings_.formats.oldest, settings_.formats.newest);
  if (std::exchange(format_, format) != format) report_wanted_ = true;
}

std::optional<config::Router> Member::config_in(const proto::Assign& order) const {
  const Format format = format_or(order.config_format(), Format{});
  if (format > settings_.formats.newest) return std::nullopt;
  return load_tagged<config::Router>(bytes_of(order.config()));
}

void Member::on_closed(runtime::StreamId stream, runtime::CloseReason reason) {
  if (controllers_.owns(stream)) return controllers_.on_closed(network_.now(), stream);
  fabric_.on_closed(stream, reason);
  on_peer_closed(network_.now(), stream);
}

void Member::leave() {
  departure_.emplace(network_.now());
  report_wanted_ = true;
}

Time Member::poll() {
  const Time now = polled_at_ = network_.now();
  if (departure_) departure_->poll(now);
  if (controllers_.has_leader()) led_at_ = now;
  if (!controllers_.has_leader() && settings_.take_new_controllers) {
    for (const Ipv4Address address : settings_.take_new_controllers()) controllers_.learn_of(address);
  }
  fabric_.poll(now);
  const bool liveness_changed = fabric_.take_change();
  report_wanted_ |= fabric_.take_new_verdict();
  const Time work_at = work(now, liveness_changed);
  const Time fabric_at = fabric_.poll(now);  // work() may have begun to watch someone
  fabric_.flush();
  return std::min({work_at, fabric_at, fabric_.next_beat(controllers_.poll(now)), send_report(now)});
}

void Member::report_soon(CustomerId customer) {
  changed_.insert(customer);
  report_wanted_ = true;
}

// The leader can relieve an overloaded gate only once it knows whose packets those are.
Duration Member::figures_interval() const {
  return role_ == proto::ROLE_IO && network_.load().is_overloaded ? kFiguresInterval / 4 : kFiguresInterval;
}

Time Member::send_report(Time now) {
  if (!controllers_.can_send()) return kNever;
  const bool complete = controllers_.take_new_leader();
  if (!complete && !window_.is_open(report_wanted_)) return kNever;
  // The last beat before the interval is over.
  const auto routine_at = [this] {
    return fabric_.next_beat(reported_at_ + kReportInterval - fabric_.stretched(ownership::kHeartbeat) + 1ns);
  };
  const Time due = report_wanted_ ? reported_at_ + kReportGap : routine_at();
  if (!complete && now < due) return due;

  proto::Report body;
  const bool all = complete || (now >= figures_at_ + figures_interval() && window_.wants_figures());
  if (all) figures_at_ = now;
  body.set_complete(complete);
  body.set_lacks_figures(!all);
  body.set_format(raw(format_));
  body.set_overloaded(network_.load().has_lasted);
  body.set_short_of_cpu(network_.load().is_short_of_cpu);
  body.set_leaving(departure_.has_value());
  if (settings_.fast_path_fault) body.set_fast_path_fault(settings_.fast_path_fault());
  report(now, body, all);
  for (size_t i = 0; all && i < kRejectionNames.size(); ++i)
    (*body.mutable_counters())[fmt::format("dropped_{}", kRejectionNames[i])] = fabric_.rejections()[i];
  if (all && settings_.cpu_time) (*body.mutable_counters())["cpu_us"] = settings_.cpu_time() / 1us;
  if (all) fabric_.report_mtus(*body.mutable_peer_mtus());
  fabric_.report_links(body);
  fabric_.report_detours(body);
  filter_.apply(body);
  window_.on_sent(network_.now(), body);
  controllers_.send_report(std::move(body));
  report_wanted_ = false;
  reported_at_ = now;
  return routine_at();
}

void Member::measure(Metrics& metrics) {
  std::array<size_t, kLinkVerdictNames.size()> links{};
  fabric_.for_each_watched([&](Incarnation peer) { ++links.at(raw(fabric_.verdict(peer))); });
  metrics.add_each({"peer_links", "This node's links to other nodes, by state."}, links, "state",
                   kLinkVerdictNames);
  metrics.add({"peers_unheard",
               "Processes that share a customer with this one or are on trial, and are silent or gone."},
              links[raw(LinkVerdict::down)] + links[raw(LinkVerdict::gone)]);
  metrics.add({"hears_leader", "Whether this node is in touch with a leading controller."},
              controllers_.has_leader());
  metrics.add_each({"bundles_rejected_total", "Datagrams and streams of other nodes that were turned away."},
                   fabric_.rejections(), "reason", kRejectionNames);
}

void Member::answer(uint64_t query, Result<std::string> json) {
  proto::FromNode message;
  proto::Answer& answer = *message.mutable_answer();
  answer.set_id(query);
  json ? answer.set_json(*std::move(json)) : answer.set_error(json.error().message);
  controllers_.send(message);
}

}  // namespace perch::node
