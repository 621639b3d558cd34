# steering
