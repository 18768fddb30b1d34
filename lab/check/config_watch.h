#pragma once

// Follows one customer's config changes by the marker routes that its reflectors are sent.

#include <set>

#include "lab/check/recorder.h"
#include "lab/model/config.h"

namespace perch::lab {

class ConfigWatch {
 public:
  ConfigWatch(CustomerIndex customer, Recorder& recorder) : customer_(customer), recorder_(recorder) {}

  void requested(ConfigVersion version) { requested_ = std::max(requested_, version); }
  void acknowledged(Time now, ConfigVersion version);

  // What a reflector sees. Each returns whether a change that is under way explains it.
  bool on_announced(Time now, PeerIndex reflector, ConfigVersion version, bool exact);
  bool on_withdrawn(PeerIndex reflector, ConfigVersion version);

  // The reflector's session is gone. flush() returns how many markers it lost that no change had replaced.
  void mark_stale(PeerIndex reflector);
  uint32_t flush(PeerIndex reflector, bool stale_only);

  [[nodiscard]] uint32_t held(PeerIndex reflector, bool stale_only) const;
  [[nodiscard]] bool whole(PeerIndex reflector) const;
  // How far the reflector is from holding one marker, of a version no older than the last acknowledged.
  [[nodiscard]] uint32_t differences(PeerIndex reflector) const;
  [[nodiscard]] size_t awaited() const { return awaited_.size(); }

  // Changes that are still awaited are lost.
  void finish(Time now);
  // The customer is being deleted, which overtakes them.
  void abandon() { awaited_.clear(); }

 private:
  struct Marker {
    ConfigVersion version = 0;
    bool exact = false;
    bool stale = false;
  };
  struct Reflector {
    std::vector<Marker> markers;
    std::optional<ConfigVersion> newest;  // that it ever held exactly
  };
  struct Awaited {
    ConfigVersion version = 0;
    Time since{};
  };

  [[nodiscard]] bool changing(const Reflector& reflector) const {
    return reflector.newest < requested_ || reflector.markers.size() > 1;
  }
  void on_effect(Time now, ConfigVersion version);
  void on_regression(Time now, ConfigVersion from, ConfigVersion to);

  CustomerIndex customer_;
  Recorder& recorder_;
  ConfigVersion requested_ = 0;
  ConfigVersion acknowledged_ = 0;
  ConfigVersion in_effect_ = 0;
  std::set<ConfigVersion> announced_;  // after `in_effect_`, and perhaps with an earlier policy's community
  ConfigVersion undone_ = 0;           // the newest that has been counted as undone
  std::vector<Awaited> awaited_;
  std::array<Reflector, kReflectors> reflectors_;
};

}  // namespace perch::lab
