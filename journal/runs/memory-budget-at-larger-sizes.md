# The memory budget at larger sizes
