#pragma once

#include <memory>

namespace perch {

// A unique_ptr whose copy has a copy of the value, so that a class with such a member can still be copied.
template <class T>
class Boxed : public std::unique_ptr<T> {
 public:
  Boxed() = default;
  Boxed(std::unique_ptr<T> value) : std::unique_ptr<T>(std::move(value)) {}
  Boxed(const Boxed& other) : std::unique_ptr<T>(other ? std::make_unique<T>(*other) : nullptr) {}
  Boxed(Boxed&&) noexcept = default;
  Boxed& operator=(Boxed other) noexcept {
    this->swap(other);
    return *this;
  }

  std::unique_ptr<T>& pointer() { return *this; }  // for archives
};

}  // namespace perch
