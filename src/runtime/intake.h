#pragma once

// A node's UDP sockets, and the order in which they are read.
//
// As a rule all that comes from outside waits in one queue, in order. When a queue stands
// (standing_queue.h) the node is *overloaded*, until it has time to spare again. An I/O node then has the
// kernel sort what comes from outside (queue_sorter.h):
//
//   control   is read first, like the fabric, so that no amount of data delays or displaces it;
//   data      is read to the end if possible, as the node sheds fairly and the kernel blindly;
//   excess    takes the heaviest senders of a queue that stands, and is read in the time that is
//   left.
//
// A sender's data keeps its order as it goes to the excess queue, and as the overload ends.

#include <functional>

#include "runtime/fabric_port.h"
#include "runtime/heavy_senders.h"
#include "runtime/standing_queue.h"
#include "runtime/udp_socket.h"

namespace perch::runtime {

class Intake {
 public:
  // The outside's are by Queue, and null where a node has no outside.
  enum : size_t { kData, kControl, kExcess, kFabric };
  static constexpr size_t kSources = 4;
  using Ports = std::array<std::unique_ptr<Port>, kSources>;

  static Result<Intake> open(Endpoint fabric, std::optional<Endpoint> outside);
  Intake(Ports ports, std::function<Time()> clock);

  // For sending.
  [[nodiscard]] Port& port(Socket socket) const;

  // Only after open().
  [[nodiscard]] FabricPort& fabric_port() const { return static_cast<FabricPort&>(port(Socket::fabric)); }

  // Null unless the node faces outside; see deputy.h.
  [[nodiscard]] Port* deputys_port() const { return deputys_port_.get(); }

  void for_each_source(auto visit) const {
    for (size_t i = 0; i < kSources; ++i) {
      if (sources_[i].port) visit(i, socket_of(i), *sources_[i].port);
    }
  }

  void note_readable(size_t source) { sources_[source].has_more = true; }
  void note_signs_of_life();  // as note_readable(), for the sockets that hold them

  // Reads each readable socket for about `slice`.
  void read(Node& node, Duration slice);

  // Gives the control queue as much time as the rest of the round `took`. A bundle from a host is quickly
  // read, but may draw hundreds of ACKs, and each that is lost brings its segment again.
  void read_more_control(Node& node, Duration took);

  // One more batch from each socket that holds signs of life. Returns whether those may have more.
  bool catch_up(Node& node);

  // Ends a round. The node has `more_work` if it will not sleep.
  void end_round(Time now, bool more_work);

  // How many datagrams have been read since the last call.
  size_t take_activity() { return std::exchange(datagrams_read_, 0); }

  [[nodiscard]] bool faces_outside() const { return sources_[kData].port != nullptr; }

  [[nodiscard]] bool is_drained() const;
  [[nodiscard]] bool is_fabric_drained() const { return !sources_[kFabric].has_more; }
  [[nodiscard]] Time drained_at(Socket socket) const;
  [[nodiscard]] Time drained_of(CustomerId customer) const;
  [[nodiscard]] Load load() const;

  // For the datagrams that are control, in whichever queue they were put.
  [[nodiscard]] Time control_drained_at() const;
  [[nodiscard]] uint64_t control_overflows() const;

  // Read too late to be of use.
  [[nodiscard]] uint64_t stale_datagrams() const { return stale_; }

 private:
  struct Source {
    std::unique_ptr<Port> port;
    bool has_more = false;
    Time drained_at{};
    Duration wait{};  // of the last datagram, if more are behind it
    StandingQueue standing;
  };

  static Socket socket_of(size_t source) { return source == kFabric ? Socket::fabric : Socket::outside; }

  [[nodiscard]] bool is_overloaded() const { return overloaded_since_ != kNever; }
  [[nodiscard]] bool is_behind() const;
  void read_for(Node& node, size_t source, Duration slice);
  void read_excess(Node& node, Duration slice);
  void read_batch(Node& node, size_t source);
  void pass_all_but_excess(Node& node, std::span<const Datagram> datagrams);
  void pass_after_pause(Node& node, std::span<const Datagram> datagrams);
  void sample(const Node& node, Queue queue, std::span<const Datagram> datagrams);
  void on_standing(Time now, size_t source);
  void sort();
  [[nodiscard]] Time source_drained_at(size_t source) const;

  std::function<Time()> clock_;
  std::array<Source, kSources> sources_;
  std::unique_ptr<Port> deputys_port_;
  size_t datagrams_read_ = 0;
  Time read_at_{};
  bool has_woken_ = false;  // in this round
  std::span<const Datagram> withheld_;
  uint64_t rounds_ = 0;
  Time overloaded_since_ = kNever;
  Time overloaded_at_{};  // the latest sign of it
  Time idle_at_{};
  Time diverted_at_{};  // last
  Time pardon_at_{};
  HeavySenders senders_;
  std::vector<Diversion> diversions_;  // in force
  uint64_t samples_ = 0;
  uint64_t stale_ = 0;
  uint64_t stale_control_ = 0;
  uint64_t sorted_data_drops_ = 0;  // of the data socket, in overloads that are over
  uint64_t data_drops_before_ = 0;  // the present one
};

}  // namespace perch::runtime
