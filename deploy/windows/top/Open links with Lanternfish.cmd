@"%~dp0program\python.exe" -m lanternfish open --handle-links || pause
