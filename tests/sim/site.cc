#include "site.h"

#include <absl/strings/str_split.h>

#include "cheap_credentials.h"
#include "host/host.h"
#include "io/io_node.h"
#include "kernel.h"
#include "seeded_tokens.h"

namespace perch::sim {
namespace {

constexpr Duration kPatience = 3s;

controller::Request request_for(std::string method, const std::string& path, std::string body) {
  const std::pair<std::string, std::string> target = absl::StrSplit(path, '?');
  controller::Request request{.method = std::move(method), .path = target.first, .body = std::move(body)};
  for (const auto argument : absl::StrSplit(target.second, '&', absl::SkipEmpty()))
    request.query.insert(std::pair<std::string, std::string>(absl::StrSplit(argument, '=')));
  return request;
}

// A controller and its connection to etcd, which end together.
class ControllerProcess final : public runtime::Node {
 public:
  ControllerProcess(controller::Options options, Machine& machine, support::MemoryEtcd& etcd,
                    std::function<bool()> has_quorum)
      : store_(
            etcd, [&machine](support::Task task) { machine.post(std::move(task)); }, std::move(has_quorum)),
        controller_(std::move(options), machine, store_) {}

  controller::Controller& controller() { return controller_; }

  void on_message(runtime::StreamId stream, Bytes message) override {
    controller_.on_message(stream, message);
  }
  void on_closed(runtime::StreamId stream, runtime::CloseReason reason) override {
    controller_.on_closed(stream, reason);
  }
  Time poll() override { return controller_.poll(); }

 private:
  support::MemoryStore store_;
  controller::Controller controller_;
};

void answer_once(Site::Answer& answer, int status, const nlohmann::json& body) {
  if (const Site::Answer call = std::exchange(answer, {})) call(status, body);
}

}  // namespace

Site::Site(Timeline& timeline, Underlay& underlay, Shape shape, uint64_t seed)
    : timeline_(timeline),
      underlay_(underlay),
      shape_(shape),
      random_{seed},
      etcd_([&timeline](Duration delay, support::Task task) { timeline.after(delay, std::move(task)); },
            mix(seed)) {
  seed_tokens(seed);
  const auto address_of = [&](uint32_t role, int index) {
    return Ipv4Address{shape.first_address.value + (role << 8) + static_cast<uint32_t>(index)};
  };
  for (int i = 0; i < shape.controllers; ++i) {
    controllers_.push_back(&add(fmt::format("controller-{}", i), address_of(0, i), kControllerProfile,
                                [this](Machine& m) { return boot_controller(m); }));
  }
  const auto member = [this](auto make, security::NodeRole role) {
    return [this, make, role](Machine& machine) {
      node::Settings settings{
          .self = {machine.name(), Incarnation{random_.next()}, {machine.address(), kFabricPort}},
          .rack = shape_.racks.try_emplace(machine.name(), machine.name()).first->second,
          .formats = shape_.formats.try_emplace(machine.name(), kFormats).first->second,
          .linger = shape_.next_core ? TimedLoop::kLinger : Duration{},
          .memory_bytes = shape_.memory_bytes,
          .copy_bytes_per_s = shape_.copy_bytes_per_s,
          .resident_bytes = [this, &machine] { return resident_bytes_[machine.name()]; },
          .introducer = std::make_shared<CheapCredentials>(
              security::Identity{machine.name(), role, machine.address()}, machine.life() / 2,
              [&machine] { machine.charge(kHandshakeCost); })};
      settings.build = shape_.builds[machine.name()];
      machine.set_other_release(shape_.runs_other_release[machine.name()]);
      for (const Machine* controller : controllers_)
        settings.controllers.push_back({controller->address(), kFabricPort});
      return make(settings, machine);
    };
  };
  for (int i = 0; i < shape.io_nodes; ++i) {
    io_nodes_.push_back(&add(fmt::format("io-{}", i), address_of(1, i), kIoProfile,
                             member(
                                 [this](const node::Settings& settings, Machine& machine) {
                                   return io::make_io_node(settings, machine,
                                                           machine.load_kernel().make_fib(
                                                               shape_.table_bytes, shape_.overflow_bytes));
                                 },
                                 security::NodeRole::io)));
  }
  for (int i = 0; i < shape.hosts; ++i) {
    hosts_.push_back(&add(fmt::format("host-{}", i), address_of(2, i), kHostProfile,
                          member(host::make_host, security::NodeRole::host)));
  }
  for (Machine* machine : all_) machine->start();
}

Machine& Site::add(std::string name, Ipv4Address address, const Profile& profile, Machine::Boot boot) {
  const Duration offset = from_seconds(random_.unit() * 1e6);
  const double drift = (2 * random_.unit() - 1) * shape_.drift;
  machines_.push_back(std::make_unique<Machine>(std::move(name), address, timeline_, underlay_, offset, drift,
                                                std::move(boot)));
  if (shape_.next_core) machines_.back()->run_on(shape_.next_core(), profile);
  all_.push_back(machines_.back().get());
  return *all_.back();
}

Machine* Site::at(Ipv4Address address) const {
  const auto found = std::ranges::find(all_, address, &Machine::address);
  return found == all_.end() ? nullptr : *found;
}

std::unique_ptr<runtime::Node> Site::boot_controller(Machine& machine) {
  controller::Options options{.name = machine.name(),
                              .rack = shape_.racks.try_emplace(machine.name(), machine.name()).first->second,
                              .self = {machine.address(), kFabricPort},
                              .incarnation = Incarnation{random_.next()},
                              .seed = random_.next()};
  options.introducer = std::make_shared<CheapCredentials>(
      security::Identity{machine.name(), security::NodeRole::controller, machine.address()}, 0);
  options.wall_clock = [this] { return timeline_.now().time_since_epoch() / 1s; };
  options.wall_clock_ms = [this] { return timeline_.now().time_since_epoch() / 1ms; };
  for (const Machine* peer : controllers_) options.controllers.push_back({peer->name(), peer->address()});
  auto process = std::make_unique<ControllerProcess>(std::move(options), machine, etcd_,
                                                     [this, &machine] { return has_quorum(machine); });
  running_[machine.address()] = &process->controller();
  return process;
}

bool Site::has_quorum(const Machine& controller) const {
  const auto reached = std::ranges::count_if(controllers_, [&](const Machine* peer) {
    return peer->is_up() && !peer->is_paused() && !underlay_.is_cut(controller.address(), peer->address()) &&
           !underlay_.is_cut(peer->address(), controller.address());
  });
  return 2 * reached > shape_.controllers;
}

std::shared_ptr<Site::Answer> Site::await(Answer answer) {
  auto shared = std::make_shared<Answer>(std::move(answer));
  timeline_.after(kPatience, [shared] { answer_once(*shared, 504, {}); });
  return shared;
}

void Site::post_without_ticket(std::string path, const nlohmann::json& body, Answer answer) {
  ask(*controllers_[posted_without_ticket_++ % controllers_.size()],
      {.method = "POST", .path = std::move(path), .body = body.dump()}, await(std::move(answer)));
}

void Site::call(std::string method, const std::string& path, const nlohmann::json& body, Answer answer) {
  const auto shared = await(std::move(answer));
  controller::Request request = request_for(std::move(method), path, body.is_null() ? "" : body.dump());
  Machine& controller = *controllers_[random_.below(controllers_.size())];
  if (request.method == "GET" || request.query.contains("ticket"))
    return ask(controller, std::move(request), shared);
  ask(controller, {.method = "GET", .path = "/v1/ticket"},
      await([=, this, &controller](int status, const nlohmann::json& given) mutable {
        if (status != 200) return answer_once(*shared, status, given);
        request.query["ticket"] = given.at("ticket");
        ask(controller, std::move(request), shared);
      }));
}

void Site::call_at(Machine& controller, std::string method, const std::string& path, std::string body,
                   Answer answer) {
  ask(controller, request_for(std::move(method), path, std::move(body)),
      std::make_shared<Answer>(std::move(answer)));
}

void Site::ask(Machine& controller, controller::Request request, const std::shared_ptr<Answer>& answer) {
  if (!controller.is_up()) return timeline_.after(1ms, [answer] { answer_once(*answer, 503, {}); });
  controller.post([=, this, &controller] {
    controller.charge(kRequestCost);
    controller.charge_message(request.body.size());
    running_.at(controller.address())
        ->handle(request, [=, this, &controller](const controller::Response& response) {
          controller.charge_message(response.body.size());
          timeline_.after(1ms, [=, this] {
            if (!response.forward_to) {
              const std::string body = response.render ? response.render() : response.body;
              const bool is_text = response.status == 200 && request.path.starts_with("/v1/metrics/");
              return answer_once(*answer, response.status,
                                 is_text ? nlohmann::json(body) : nlohmann::json::parse(body));
            }
            controller::Request forwarded = request;
            forwarded.forwarded = true;
            ask(*at(*response.forward_to), std::move(forwarded), answer);
          });
        });
  });
}

}  // namespace perch::sim
