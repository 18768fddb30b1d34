perch_tests(fib USES fib)
