#pragma once

#include <cstdint>
#include <functional>

namespace perch::proto {
class LogPosition;
}  // namespace perch::proto

namespace perch::controller {

// Finds how far etcd's log is committed once that revision is. False if it is not known.
using LocateInLog = std::function<bool(int64_t revision, proto::LogPosition&)>;

}  // namespace perch::controller
