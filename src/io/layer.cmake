target_link_libraries(${layer} PUBLIC liburing.a pthread)
