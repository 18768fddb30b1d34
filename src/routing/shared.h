#pragma once

#include <memory>

namespace perch::routing {

// An immutable value that many peers may have in common. It is saved whole; whoever loads it may share it
// again.
template <class T>
class Shared {
 public:
  Shared() = default;  // T{}
  explicit Shared(T value) : value_(std::make_shared<const T>(std::move(value))) {}

  const T& operator*() const { return value_ ? *value_ : kDefault; }
  const T* operator->() const { return &**this; }

  bool operator==(const Shared& other) const { return value_ == other.value_ || **this == *other; }

  template <class Archive>
  void fields(Archive& a) {
    if constexpr (Archive::kLoading) {
      *this = Shared(a.template get<T>());
    } else {
      a(**this);
    }
  }

 private:
  static inline const T kDefault{};
  std::shared_ptr<const T> value_;
};

}  // namespace perch::routing
