#include "lab/fleet/daemon.h"

#include <algorithm>
#include <csignal>
#include <fstream>

#include "lab/fleet/namespaces.h"
#include "security/authority.h"
#include "security/token.h"

namespace perch::lab {

namespace fs = std::filesystem;

Daemon::Daemon(NodeName name, const Layout& layout, const Machine& machine)
    : name_(name), layout_(layout), machine_(machine) {}

fs::path Daemon::file(const fs::path& folder, std::string_view ending) const {
  std::string name = to_string(name_);
  std::ranges::replace(name, '/', '.');
  return folder / name.append(ending);
}

fs::path Daemon::log() const { return file(machine_.logs, ".log"); }

std::string Daemon::node_file() const {
  const FleetSpec& fleet = layout_.fleet();
  std::string text = fmt::format("name: {}\nrack: rack-{}\naddress: {}\ncontrollers:\n", local_name(name_),
                                 rack_of(fleet, name_), layout_.address_of(name_));
  for (uint32_t number = 0; number < fleet.controllers; ++number) {
    const NodeName controller{name_.site, Role::controller, number};
    text += fmt::format("  - {{name: {}, address: {}}}\n", local_name(controller),
                        layout_.address_of(controller));
  }
  if (machine_.linger > 0s && name_.role != Role::controller)
    text += fmt::format("linger_us: {}\n", machine_.linger / 1us);
  // Unasked, a node on a machine of its own would put a program on that machine's card.
  if (name_.role == Role::io && (fleet.port == IoPort::xdp || layout_.machines() > 1))
    text += fmt::format("fast_path: {}\n", fleet.port == IoPort::xdp ? "xdp" : "udp");
  if (name_.role == Role::host) text += fmt::format("memory_mb: {}\n", fleet.host_memory_mb);
  if (name_.role == Role::controller)
    text += fmt::format("data_dir: '{}'\n", file(machine_.data, "").string());
  return text;
}

// Returns the lines of node.yaml that name them.
std::string Daemon::write_keys() const {
  if (machine_.keys.empty()) return "insecure: true\n";
  using security::NodeRole;
  const SiteKeys& keys = machine_.keys[name_.site];
  const security::Authority authority = *security::Authority::from_pem(keys.authority);
  const NodeRole role = name_.role == Role::host         ? NodeRole::host
                        : name_.role == Role::controller ? NodeRole::controller
                                                         : NodeRole::io;
  const fs::path key_file = file(machine_.data, ".pem");
  const fs::path ca_file = file(machine_.data, ".ca.pem");
  write_secret(key_file, authority.issue({local_name(name_), role, layout_.address_of(name_)}));
  write_secret(ca_file, authority.certificate_pem());
  std::string lines =
      fmt::format("key_file: {}\nca_file: {}\n", key_file.filename().string(), ca_file.filename().string());
  if (role == NodeRole::controller)
    lines += fmt::format("admin_token_sha256: {}\n", security::hash_token(keys.admin_token));
  return lines;
}

Result<std::unique_ptr<Card>> Daemon::fit_card(std::vector<uint32_t> shards_of_lanes) {
  const Ipv4Address address = layout_.address_of(name_);
  Result<runtime::Descriptor> network = make_network_for(address, machine_.workspace, VethKind::for_xdp);
  if (!network) return network.error();
  network_ = *std::move(network);
  Result<std::unique_ptr<Card>> card =
      Card::open({.device = device_toward(address),
                  .node_network = network_.get(),
                  .switch_mac = kOurVethMac,
                  .node_mac = kTheirVethMac,
                  .node = {address, kVxlanPort},
                  .first_switch = layout_.underlay()[name_.site].shards.front().customers.address,
                  .shards = layout_.shards(),
                  .shards_of_lanes = std::move(shards_of_lanes),
                  .queues = std::min(layout_.fleet().io_cores, card::kMostQueues),
                  .cores = machine_.cores.own_of(name_)});
  if (card) card_ = card->get();
  return card;
}

Result<> Daemon::switch_on() {
  if (name_.role == Role::controller && machine_.separate_controllers) {
    Result<runtime::Descriptor> network = make_network_for(layout_.address_of(name_), machine_.workspace);
    if (!network) return network.error();
    network_ = *std::move(network);
  }
  std::ofstream(file(machine_.data, ".yaml")) << node_file() << write_keys();
  on_ = true;
  return start();
}

void Daemon::switch_off() {
  kill();
  on_ = false;
}

Result<> Daemon::start() {
  if (!on_ || kills_ > 0) return Ok{};
  const fs::path perchd = fs::read_symlink("/proc/self/exe").replace_filename("perchd");
  Result<std::unique_ptr<Process>> process =
      Process::start({{perchd, std::string(to_string(name_.role)), "--config", file(machine_.data, ".yaml")},
                      log(),
                      machine_.cores.of(name_),
                      network_.get()});
  if (!process) return process.error();
  set_process(*std::move(process));
  alive_ = true;
  earlier_ = usage_;
  if (card_ != nullptr) card_cpu_at_start_ = card_->cpu_time();
  return Ok{};
}

// The old process is waited for after the lock has been released.
void Daemon::set_process(std::unique_ptr<Process> process) {
  const std::lock_guard lock(signal_mutex_);
  process_.swap(process);
  if (process_ && pauses_ > 0) process_->signal(SIGSTOP);
}

void Daemon::kill() {
  ++kills_;
  if (!alive_) return;
  measure();
  process_->signal(SIGKILL);
  alive_ = false;
}

Result<> Daemon::release(Disk disk) {
  --kills_;
  set_process(nullptr);
  if (on_ && name_.role == Role::controller) {
    if (Result<> replaced = replace_disk(disk); !replaced) return replaced;
  }
  return start();
}

void Daemon::pause() {
  const std::lock_guard lock(signal_mutex_);
  ++pauses_;
  if (process_) process_->signal(SIGSTOP);
}

void Daemon::resume() {
  const std::lock_guard lock(signal_mutex_);
  if (--pauses_ == 0 && process_) process_->signal(SIGCONT);
}

std::optional<Turns> Daemon::turns() {
  const std::lock_guard lock(signal_mutex_);
  return process_ ? process_->turns() : std::nullopt;
}

Result<> Daemon::keep_disk() {
  if (!on_ || name_.role != Role::controller) return Ok{};
  pause();
  Result<> copied =
      run_tool({"cp", "-aT", "--sparse=always", file(machine_.data, ""), file(machine_.data, ".old")},
               machine_.workspace);
  resume();
  return copied;
}

Result<> Daemon::replace_disk(Disk disk) {
  if (disk == Disk::kept) return Ok{};
  const fs::path folder = file(machine_.data, "");
  std::error_code error;
  fs::remove_all(folder, error);
  if (error) return fail("cannot empty {}: {}", folder.string(), error.message());
  if (disk == Disk::empty) return Ok{};
  return run_tool({"cp", "-aT", file(machine_.data, ".old"), folder}, machine_.workspace);
}

std::optional<std::string> Daemon::find_crash() {
  std::optional<std::string> ending = alive_ ? process_->ending() : std::nullopt;
  if (!ending) return std::nullopt;
  alive_ = false;
  set_process(nullptr);
  return ending->empty() ? "exit code 0" : *ending;
}

const Usage& Daemon::measure() {
  Usage now = alive_ ? process_->usage() : Usage{};
  if (card_ != nullptr) now.cpu += card_->cpu_time() - card_cpu_at_start_;
  usage_.cpu = std::max(usage_.cpu, earlier_.cpu + now.cpu);
  usage_.cpu_wait = std::max(usage_.cpu_wait, earlier_.cpu_wait + now.cpu_wait);
  usage_.resident_bytes = now.resident_bytes;
  usage_.peak_bytes = std::max(usage_.peak_bytes, now.peak_bytes);
  return usage_;
}

}  // namespace perch::lab
