# Every scenario, on the final code
