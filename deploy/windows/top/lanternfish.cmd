@"%~dp0program\python.exe" -m lanternfish %*
