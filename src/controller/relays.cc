#include "controller/relays.h"

namespace perch::controller {
namespace {

using runtime::StreamId;

constexpr Rate kRequestsFromOneAddress{5, 7s};  // the burst is a host and all its solos
constexpr size_t kMaxAddresses = 4096;
constexpr size_t kMaxBacklogBytes = 16 << 20;

}  // namespace

void Relays::open(StreamId node, const proto::Hello& hello, Endpoint leader) {
  if (requests_.size() > kMaxAddresses) requests_.clear();
  if (!requests_[hello.process().address()].take(network_.now(), kRequestsFromOneAddress)) return;
  proto::FromNode message;
  *message.mutable_relayed()->mutable_hello() = hello;
  const Buffer certificate = network_.certificate(node);
  message.mutable_relayed()->set_certificate(certificate.data(), certificate.size());
  const StreamId onward = network_.connect(leader);
  network_.send(onward, bytes_of(message.SerializeAsString()));
  to_leader_[node] = onward;
  to_node_[onward] = node;
}

bool Relays::pass_to_leader(StreamId from, Bytes message) {
  const StreamId onward = to_leader_.at(from);
  if (network_.backlog(onward) > kMaxBacklogBytes) return false;
  network_.send(onward, message);
  return true;
}

bool Relays::pass_to_node(StreamId from, Bytes message) {
  const security::Identity* sender = network_.identity(from);
  if (sender != nullptr && sender->role != security::NodeRole::controller) return false;
  network_.send(to_node_.at(from), message);
  return true;
}

std::optional<StreamId> Relays::forget(StreamId stream) {
  auto entry = is_from_node(stream) ? to_leader_.extract(stream) : to_node_.extract(stream);
  if (!entry) return std::nullopt;
  to_leader_.erase(entry.mapped());
  to_node_.erase(entry.mapped());
  return entry.mapped();
}

std::vector<StreamId> Relays::all() const {
  std::vector<StreamId> streams;
  for (const auto& [node, onward] : to_leader_) streams.push_back(node);
  return streams;
}

}  // namespace perch::controller
