# A review of groups, admin calls and tenants
