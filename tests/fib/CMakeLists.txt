perch_tests(fib USES fib forwarding io)
